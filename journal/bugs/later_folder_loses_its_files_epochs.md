# A later folder of files with different epochs was refused

**Found by** an independent tester of [the fix for a folder's epochs](folder_takes_the_first_files_epoch.md).

**How it showed.** Each file of detections was stored with its epoch if it was sent alone. Together they at first got null epochs, and were then refused.

**Cause.** The reader gives a folder a column of epochs only if it has motions. It does not know that the catalog has epochs.

**Fix.** The client answers that refusal by sending the rows again with the column (`client/src/ingesting.rs`). Asking for the catalog's columns first was the other choice, but that needs the right to read.

**Test.** `test_a_later_folder_without_motions_keeps_its_epochs`, in [`test_each_file.py`](../../tests/files/test_each_file.py).

**Cost.** Such a folder is sent twice, the first time only until it is refused.
