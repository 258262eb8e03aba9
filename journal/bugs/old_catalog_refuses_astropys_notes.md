# A catalog that commit 5aa71dc began from a pyarrow table refused the next such table

**Found by** an independent tester of the clients, and proved by a developer on a store that the old build had made.

**How it showed.** That build stored such a table's `mag.mask` or `time.jd1` as a column, as this one still does if pandas has read the file. The next table from pyarrow was refused.

**Cause.** Later builds [read astropy's notes](arrow_table_ignores_its_metadata.md), so the same table has other columns.

**Fix.** After a refusal, the client looks whether the catalog has all the table's stored columns, and then sends those. Simply dropping the notes would have stored masked values and FK4 positions again.
So the masks, units and frames still hold, and a table with a coordinate in another frame stays refused.

**Test.** `test_a_catalog_that_has_astropys_stored_columns_takes_a_table_with_its_notes`, in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**Cost.** Such a table is sent twice. With `null`, `unit` or `skip_invalid`, or with a token that may not read, it still needs `replace_schema_metadata()`.
