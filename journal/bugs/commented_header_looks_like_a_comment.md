# Some CSV files whose header starts with `#` lost their first row

**Found by** an independent tester of the clients. It is what remained of [an earlier bug](commented_header_loses_a_row.md).

**How it showed.** The file `# name`, `vega`, `sirius` was one row of a column called `vega`. The same went for a file with no number in its first row, if its header had spaces or signs in it.

**Cause.** Such a file has the very bytes of a sound one that starts with a comment, and it was taken for that unless something showed otherwise. We had concluded that no fix was possible, but a file that cannot be understood can still be refused.

**Fix.** The burden of proof is turned round, in `may_be_a_row` of `crates/formats/src/csv/layout.rs`. If a comment has as many fields as the first line, the file is refused unless that line
shows itself to be the header: it has the usual names of positions or ids, repeats a name of the comment, has a word above a column of numbers, or has units or a rule below it.

**Test.** `test_a_table_of_text_under_what_may_be_its_header_is_refused`, in `tests/files/test_text_lines.py`, was seen to fail without the fix.

**Cost.** A sound table of text alone, with unusual names, is refused if such a comment stands above it. With one column, that is any comment. The message says to remove it.

**Independent check.** An independent tester tried eleven such files, among them ones with other delimiters, a byte-order mark, a doubled `#`, and a blank line or another comment around the header. Each was refused with the remedy. A sound table of numbers under a comment of as many fields was read.
