# One file that is sent twice at once, once with `replaces`, is stored twice

**This is open.** **Found by** an independent tester of the fixes to files. It is a regression from one of them.

**How it shows.** If one file without a key is sent twice at once, and only one of the calls has `replaces`, both can be stored. Let one end before the other begins.

**Cause.** Since [a file may replace its own batch](bug-file_cannot_replace_its_own_batch.md), the two calls have different keys, and their rows are compared only before the commit.

**Test.** [`one_file_at_once_with_and_without_replaces.py`](../tests/known_issues/one_file_at_once_with_and_without_replaces.py), which is expected to fail.
