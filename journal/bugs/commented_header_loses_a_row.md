# A CSV whose header started with `#` lost its first row

**Found by** an independent tester of the clients, who wrote no script.

**How it showed.** In SQL, a file that began `# name,ra,dec` and `vega,1,2` had the columns `vega`, `1` and `2`, and one row too few.

**Cause.** The header was skipped as a comment, and the first row was taken for the header. That was noticed only if every field of the row was a number.

**Fix.** Such a file can be read in two ways, so it is refused, with the remedy (`may_be_a_row` in `crates/formats/src/csv/layout.rs`). That happens if a comment has as many fields as the first line after the comments, and either that line has a number or a sexagesimal angle, or the comment is a list of plain names that differ from the line's.

**Test.** `test_a_row_under_a_header_that_is_a_comment_is_not_taken_for_the_header`, in `tests/files/test_meanings.py`, was seen to fail without the fix.

**Cost.** A real header is refused too if such a comment precedes it, until the comment is removed. Two files still cannot be told from one with an ordinary comment, and are read as such: one with a single column of text, and one with no number in its first row and spaces or signs in its commented header.

Those two [were closed later](commented_header_looks_like_a_comment.md).

**Independent check.** The fix refused sound files that have a comment of units, such as `# none,hours,deg` over `id,ra,dec` (`small_leftovers`). A line that has the usual names of positions is now always the header, and `test_a_comment_may_have_as_many_commas_as_the_header` has that case.
