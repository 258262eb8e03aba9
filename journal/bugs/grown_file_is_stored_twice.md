# A file that had grown was stored again whole

**Found by** a developer, while mending [the same bug in folders](grown_folder_is_stored_twice.md). An independent tester of the clients added two cases.

**How it showed.** A file of three rows was ingested without a key, gained a row, and was ingested again. The catalog had seven rows. One file of a stored folder was stored again too, and so was a grown folder whose RA is negative.

**Cause.** The key is made from all the rows, so one more makes it new. Only several files were also looked for in the catalog, and with their RA as it was given, not as it is stored.

**Fix.** One file is treated as several are, and both are also compared with the keys of earlier batches ([0571](../0571-reruns-without-a-key.md)). The refusal names the key to replace.

**Test.** `test_a_file_that_has_changed_is_refused_unless_it_replaces_its_batch` and `test_one_file_of_a_stored_folder_is_refused_though_its_ra_was_wrapped`, in [`test_reruns_in_python.py`](../../tests/test_reruns_in_python.py).

**Cost.** A single file without a key, for a catalog that exists, costs one more reading of its first block and one small search.
