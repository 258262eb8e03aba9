# A rerun after the upgrade stored its rows again

**Found by** an independent tester of the operator's tools.

**How it showed.** 5727d02d stored a file without a key, and this build stored it again. It took a `SkyCoord` in FK5, or an `--epoch` with the rows in another order.

**Cause.** Two of our fixes had changed the key of such rows. One turns FK5 to ICRS, and the other adds the epoch.

**Fix.** A single file's first rows are now looked for in the catalog ([0571](../0571-reruns-without-a-key.md)), whatever their key. The stored rows are compared both as they are and turned from FK5. Looking up the old key would not do for the epoch, because that key is the same for another epoch's rows, which are new. So a sender that may not read is not protected from these two reruns.

**Test.** `test_a_rerun_is_refused_though_an_earlier_release_gave_its_rows_another_key`, in [`test_reruns_in_python.py`](../../tests/test_reruns_in_python.py).

**Cost.** The search covers 40 mas around each of those rows.
