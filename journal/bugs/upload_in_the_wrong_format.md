# An upload's format was guessed wrongly

**Found by** a developer, who followed up two doubts about [an earlier fix](tsv_result_uploaded_as_one_column.md). An independent tester found the first case too.

**How it showed.**

- A TAP job's result in TSV that had one column was split at its commas when it was uploaded again. If the column's name had as many commas as its values, the table silently had more columns. Otherwise it was refused.
- A CSV whose names were separated by a comma, a space and a tab was read as TSV, and so kept the commas in its names and values.

**Cause.** The format was guessed from the first line even for a job's result, whose format is known. And a tab counted as padding only if it stood directly beside a comma.

**Fix.** A job's result is read in the format in which it was written (`find_upload`, in `web/src/tap/query.rs`). For a file that a client sends, spaces between a tab and a comma are passed over (`find_delimiter`, in `formats/src/csv/memory.rs`).

**Test.** `test_a_jobs_result_keeps_its_columns_as_an_upload_or_is_refused`, in `tests/web/test_tap.py`, was seen to fail first. The second case has `a_tab_that_only_pads_a_comma_separates_no_columns`, beside its code.

**Cost.** None. A TSV of one column that a client sends has no tab, so it cannot be told from a CSV and is still read as one. If its values have commas and its name has none, the refusal now says to put them in quotes.

**Independent check.** The results of 48 jobs in CSV, TSV and VOTable were uploaded again, and all came back the same. They had one column or several, no rows, nulls, and commas, tabs, quotes or line ends in their values. The build before refused four of them. Of 16 small files with odd separators and line ends, two were read differently than before: one with CR alone, and one with a comma and a tab in its header but only a tab in its row. Both are now refused.
