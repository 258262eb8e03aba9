# A byte-order mark at the start of `revoked` left its first name admitted

**Found by** the independent search of commit 5aa71dc.

**How it showed.** It was found by reading. Some editors begin a file with such a mark.

**The cause.** The mark was taken for part of the name.

**The fix.** Anything that cannot be in a name now parts two names. A list in UTF-16 admits nobody, like any that cannot
be read.

**The test.** `the_first_name_is_revoked_however_an_editor_has_encoded_the_list` in `crates/security/tests/tokens.rs`.

**The cost.** Nothing.

**Independent check.** The fix was read, and its test was run. Nothing was found.
