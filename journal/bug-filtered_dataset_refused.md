# A pyarrow dataset with a filter was refused

**Found by** an independent tester of the clients.

**How it showed.** In the script `filtered_dataset_refused`, an ingest of `pyarrow.dataset.dataset(path).filter(...)` failed with "Retrieving fragments of a filtered or projected dataset is not allowed". Commit 5aa71dc took it.

**Cause.** [The check that a dataset's files agree](bug-arrow_table_ignores_its_metadata.md) asked for the files in a way that pyarrow refuses once there is a filter. It also passed over the files of a union of datasets.

**Fix.** `_files_of`, in `python/skyweave/_tables.py`, lists the files of all three kinds. It has to use a private method of pyarrow's: the public way, by the dataset's file system, crashes pyarrow for a dataset of buffers.

**Test.** `test_each_library_gives_the_same_rows`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Cost.** None.
