# `skyweave verify` rejected our own CSV when an id was `NA`

**Found by** an independent tester of the clients, who wrote no script.

**How it showed.** With the text ids `NA` and `1`, the pairs that `skyweave match` wrote as CSV did not pass. Nor did they with ids such as `1.50`, `True` or `+1`.

**Cause.** The types of the columns were guessed before the ids were turned back into text, so `NA` had become a null, and `1.50` had become `1.5`.

**Fix.** Where the answer's ids are text, `verify` reads those columns of a CSV as text (`Table::with_text_in` in `crates/formats`).

**Test.** `test_verify_reads_the_text_ids_of_a_csv_as_they_are_spelt`, in `tests/files/test_meanings.py`, was seen to fail without the fix.

**Cost.** None.

**Independent check.** Nine sets of awkward text ids were matched and verified as CSV, TSV and gzipped CSV, with and without unmatched rows. Eight passed in every form, and a file in which `1.50` had been changed to `1.5` failed. An id that is the empty text is still taken for a missing one.
