# The HATS export of an empty catalog was refused

**Found by** an independent tester of the clients.

**How it showed.** Reading what `export` had written failed with "has no partitions".

**Cause.** The reader took a catalog's columns from its partitions.

**Fix.** If the properties say that it has no rows, they come from `_common_metadata`.

**Test.** `test_the_hats_export_of_an_empty_catalog_is_read_again`, in [`test_each_file.py`](../../tests/files/test_each_file.py).

**Cost.** None.
