# A CSV of no rows was refused by a catalog whose ids are text

**Found by** an independent tester of the clients, who wrote no script.

**How it showed.** Ingesting a file of only `id,ra,dec` failed with "column 'id' is Int64, but the catalog's is Utf8".

**Cause.** A CSV column with no values is read as integers. Such a column could join a column of text, unless it was the id.

**Fix.** The id now follows the same rule as the other columns (`crates/batch/src/layout.rs`). Integers are still refused as text ids.

**Test.** `test_a_csv_of_no_rows_joins_a_catalog_whose_ids_are_text`, in `tests/files/test_meanings.py`, was seen to fail without the fix.

**Cost.** 64-bit integer ids are refused by such a catalog when the first rows are checked, and no longer when the columns are.

**Independent check.** Three spellings of an empty CSV were taken by such a catalog, and one also as a part of a load and with a match. Integer ids were still refused, in a CSV, in memory and in a part. But if an empty CSV is the first part of a new catalog, it makes the ids integers, and a later part with text ids is refused.
