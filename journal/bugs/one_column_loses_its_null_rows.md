# A CSV of one column lost its null rows

**Found by** an independent tester, as a lead.

**How it showed.** DuckDB and Polars wrote `1.5`, a null and `2.5` as three lines, and `count(*)` gave two.

**Cause.** They write a null as nothing, which makes a blank line if there is no other column. Blank lines were left out, as astropy and pandas leave them out.

**Fix.** A list that someone has typed, with a gap between two groups, has the same bytes. So a blank line that a row follows is refused in a `.csv` or `.tsv` of one column. Those writers put no comment or rule at the top, so a file that has one is read as before.

Blank lines at the very end are still left out. An editor leaves them in any ordinary list, and nothing tells those from nulls. That is [a limit](../../docs/reference/files.md#what-no-reader-can-notice). So are blank lines in an upload, whose name says nothing of its writer.

**Test.** `test_the_null_rows_of_a_single_column_are_not_dropped` in [`test_rare_layouts.py`](../../tests/files/test_rare_layouts.py).

**Cost.** A typed list with gaps must lose them, or be called `.txt`. A file of one column is parsed once more.

**Independent check.** A blank line before a row is refused, while blank lines at the end, `""`, CRLF and a blank line inside quotes are read as before.
