# A later folder of files with different epochs is refused

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix for a folder's epochs](bug-folder_takes_the_first_files_epoch.md).

**How it shows.** Each file of detections is stored with its epoch if it is sent alone. Together they at first got null epochs. They are now refused, so nothing is lost any more.

**Cause.** `with_motions_of_each_file` in `formats/src/table.rs` keeps each file's epoch only if the files have motions. It does not know that the catalog has epochs.

**Test.** [`later_folder_loses_its_files_epochs.py`](../tests/known_issues/later_folder_loses_its_files_epochs.py), which is expected to fail.
