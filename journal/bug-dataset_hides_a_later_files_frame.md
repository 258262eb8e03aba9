# A pyarrow dataset hides a later file's frame

**This is open.** **Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](bug-folder_hides_a_later_files_frame.md), and the release has it too.

**How it shows.** If only a later Parquet file of a pyarrow dataset says, in a description or a UCD, that its positions are B1950, galactic or in hours, they are stored as ICRS degrees.

**Cause.** `python/skyweave/_datasets.py` compares the files' units, frames and masks, but not their descriptions or UCDs.

**Test.** [`dataset_hides_a_later_files_frame.py`](../tests/known_issues/dataset_hides_a_later_files_frame.py), which is expected to fail.
