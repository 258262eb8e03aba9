# A later dataset gives all its rows its first file's epoch

It was [fixed later](../0724-a-datasets-rows-carry-their-epochs.md). **Found by** an independent tester of [an earlier fix](dataset_hides_a_later_files_frame.md), in which it is a hole.

**How it shows.** A catalog's motions have unusual names, which only its first batch gave as `pm`. A later batch is a pyarrow dataset whose files differ in `EPOCH`. Every row gets the first file's.

**Cause.** `python/skyweave/_datasets.py` compares the epochs only if the call's own names show that the stars move. To refuse every dataset whose epochs differ would refuse sound ones too. It should mark the position as a folder does, so that the catalog decides.

**Test.** `tests/files/test_datasets.py`.
