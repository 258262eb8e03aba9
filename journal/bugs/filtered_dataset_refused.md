# A pyarrow dataset with a filter was refused

**Found by** an independent tester of the clients.

**How it showed.** In the script `filtered_dataset_refused`, an ingest of `pyarrow.dataset.dataset(path).filter(...)` failed with "Retrieving fragments of a filtered or projected dataset is not allowed". Commit 5aa71dc took it.

**Cause.** [The check that a dataset's files agree](arrow_table_ignores_its_metadata.md) asked for the files in a way that pyarrow refuses once there is a filter. It also passed over the files of a scanner, and of a union of datasets, so a second file's radians were silently taken for degrees.

**Fix.** All the files of a dataset are checked before it is read, with or without a filter, and those of a scanner as it reads them (`_Agreement`, in `python/skyweave/_datasets.py`). That needs one private method of pyarrow's: the public way, by the dataset's file system, crashes pyarrow for a dataset of buffers.

**Tests.** `test_each_library_gives_the_same_rows` and `test_a_scanner_of_files_in_different_units_is_refused`, in `tests/files/test_ways_in.py`, were seen to fail without the fix.

**Cost.** A scanner's files that disagree are refused only when the reading comes to them. Nothing is stored meanwhile.

**Independent check.** A tester broke the first fix, which compared only the files that were read. A filter that left out the first file had radians stored as degrees (`dataset_check_misses_files`), and a scanner was refused for a column that it left out (`scanner_refused_for_a_column_left_out`). Both scripts now pass, and the second test has those cases. Unions, CSV, IPC, ORC, forks, timeouts and Ctrl-C held. A second tester found a scanner refused for a column that only a later file has (`small_leftovers`), which has been mended and added to the test.
