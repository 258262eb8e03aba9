# A dataset with two epochs is refused in SQL

**Found by** two independent testers. It was [fixed later](../0724-a-datasets-rows-carry-their-epochs.md), and was a regression of [checking each file of a dataset](dataset_hides_a_later_files_frame.md).

**How it shows.** A pyarrow dataset whose files have proper motions and differ in `EPOCH` is refused as a table of `sql`, even for `count(*)`.

**Cause.** `_check_position`, in `python/skyweave/_datasets.py`, runs whatever the table is for. No fix has been tried. We kept the check, because without it such rows are stored with the wrong epoch.

**Test.** `tests/files/test_datasets.py`.
