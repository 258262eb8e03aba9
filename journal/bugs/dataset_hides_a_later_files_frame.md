# A pyarrow dataset hides a later file's frame

**Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](folder_hides_a_later_files_frame.md), and the release has it too.

**How it showed.** If only a later Parquet file of a pyarrow dataset says, in a description or a UCD, that its positions are B1950, galactic or in hours, they are stored as ICRS degrees.

**Cause.** `python/skyweave/_datasets.py` compared the files' units, frames and masks, but not their descriptions or UCDs. Nor did it compare their epochs, so moving stars all got that of the first file.

**Fix.** A dataset or a scanner is refused if a file's labels cast a doubt that its schema does not, by the same functions that judge a position. So is one whose stars move, if its files differ in `EPOCH`. Comparing the descriptions themselves would have refused files that differ only in their wording.

**Test.** [`test_datasets.py`](../../tests/files/test_datasets.py).

**Cost.** A dataset is refused too if only a later file describes some other column as being in hours, for that column might be a catalog's position. The folder's path is read. A dataset with motions and several epochs is refused even in a statement that uses no epoch.

**Independent check.** A later file's B1950, hours or other epoch is refused for datasets and scanners, but a later batch whose motions only the catalog names still gets its first file's epoch.

**A later check.** Sound datasets and scanners were stored and a later file's column in hours was refused, but a dataset with two epochs is now refused even for count(*) in SQL.
