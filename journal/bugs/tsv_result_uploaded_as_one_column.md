# A TAP job's TSV result, uploaded again, became one column

**Found by** an independent tester of the clients, who wrote no script.

**How it showed.** A query on the result of an earlier job, whose format was `tsv`, saw a single column with tabs in it.

**Cause.** Every upload that was not a VOTable was split at commas.

**Fix.** An upload whose names are separated by tabs is read as TSV (`find_delimiter` in `crates/formats/src/csv/memory.rs`). A job's result in JSON, which was taken for CSV as well, is refused.

**Test.** `test_a_jobs_result_keeps_its_columns_as_an_upload_or_is_refused`, in `tests/web/test_tap.py`, was seen to fail without the fix.

**Cost.** An uploaded CSV that has a tab inside a column's name must put that name in quotes.

**Independent check.** Twenty results were uploaded again, each as TSV and as CSV, with tabs, line breaks, quotes, commas and nulls in them. All the CSVs and 16 of the TSVs came back the same. A TSV of only one column is still split at commas: it is refused if a value has one, and becomes two columns if its name has one too. A TSV with a comma beside a tab in its header is refused.

**Why that can have no fix.** A TSV of one column called `a,b`, whose values have a comma each, is byte for byte a CSV of two. Clients call every upload `.csv`, and VizieR calls its files `.tsv`
whatever divides them, so no name tells the two apart. It is [a limit](../../docs/reference/files.md#what-no-reader-can-notice). Skyweave's own results put such a name in quotes, and so stay one column.
