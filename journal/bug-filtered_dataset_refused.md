# A pyarrow dataset with a filter was refused

**Found by** an independent tester of the clients.

**How it showed.** In the script `filtered_dataset_refused`, an ingest of `pyarrow.dataset.dataset(path).filter(...)` failed with "Retrieving fragments of a filtered or projected dataset is not allowed". Commit 5aa71dc took it.

**Cause.** [The check that a dataset's files agree](bug-arrow_table_ignores_its_metadata.md) asked for the files in a way that pyarrow refuses once there is a filter. It also passed over the files of a scanner, and of a union of datasets, so a second file's radians were silently taken for degrees.

**Fix.** Each file is checked when its first batch is read, whatever kind of dataset or scanner reads it (`_batches_of_files_that_agree`, in `python/skyweave/_tables.py`).

**Tests.** `test_each_library_gives_the_same_rows` and `test_a_scanner_of_files_in_different_units_is_refused`, in `tests/files/test_ways_in.py`, were seen to fail without the fix.

**Cost.** Files that disagree are refused only when the reading comes to them. Nothing is stored meanwhile.
