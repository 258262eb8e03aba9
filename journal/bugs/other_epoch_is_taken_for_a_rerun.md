# A file at another epoch was taken for a rerun

**Found by** an independent tester of the clients.

**How it showed.** The same targets with `--epoch 2020` and then `--epoch 2021` were refused as stored already.

**Cause.** The key was made from the file's values alone, though a declared number is stored with each row.

**Fix.** Declared numbers count towards the key. Keys without any are as they were. A batch that an earlier release stored with one is still recognised by its fingerprint, if its rows come in the same order.

**Test.** `test_the_same_file_at_another_epoch_has_other_rows`, in `tests/test_reruns_in_python.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** The first fix left out an epoch that the file itself declares. That counts now, and has a test.
