# A sender that may not read stores a grown folder of CSV twice

**Found by** an independent tester of the clients.

**How it showed.** A folder gains a file in which a column of whole numbers has its first fraction. A token that may only ingest then stores the old files again.

**Cause.** Such a sender recognises old files only by the sums of their hashes. A folder's types are guessed from all its files, so the old numbers are now hashed as doubles.

**Fix.** Keys that were made by that hash are in stores, so it cannot change. Such a sender notes the first and the last row in which each column has a number, a fraction and a word.
That gives the types that the table would have without each run of rows that may be new, and it adds up its rows in those too. The catalog's own types would not do, for an earlier night may have widened them.
Nor would the values, for `30.0` is whole.

**Test.** `test_nor_a_grown_csv_whose_new_rows_change_a_type`, in [`test_narrow_tokens.py`](../../tests/cluster/test_narrow_tokens.py), fails without the fix.

**Cost.** If the catalog has a smaller batch without a key, such a sender reads its CSV once more, and once for each other set of types, up to eight.

**Independent check.** The tester only ran the old script, and the grown folder was refused.
