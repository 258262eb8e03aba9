# A CSV whose header started with `#` lost its first row

**Found by** an independent tester of the clients, who wrote no script.

**How it showed.** In SQL, a file that began `# name,ra,dec` and `vega,1,2` had the columns `vega`, `1` and `2`, and one row too few.

**Cause.** The header was skipped as a comment, and the first row was taken for the header. That was noticed only if every field of the row was a number.

**Fix.** Such a file can be read in two ways, so it is refused, with the remedy (`may_be_a_row` in `crates/formats/src/csv/blocks.rs`). That happens if a comment has as many fields as the first line after the comments, and either that line has a number or a sexagesimal angle, or the comment is a list of plain names that differ from the line's.

**Test.** `test_a_row_under_a_header_that_is_a_comment_is_not_taken_for_the_header`, in `tests/files/test_meanings.py`, was seen to fail without the fix.

**Cost.** A real header is refused too if such a comment precedes it, until the comment is removed. Two files still cannot be told from one with an ordinary comment, and are read as such: one with a single column of text, and one with no number in its first row and spaces or signs in its commented header.

Those two [stay open](bug-commented_header_looks_like_a_comment.md).

**Independent check.** Some sound files are now refused, with the remedy: a comment of units such as `# none,hours,deg` over `id,ra,dec`, and any comment of as many fields over a header that has a number in it (`small_leftovers`). That is the cost above, and it stands.
