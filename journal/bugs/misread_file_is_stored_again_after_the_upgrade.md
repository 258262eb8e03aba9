# A file that the last release misread is stored again by a rerun

**Found by** an independent tester of the clients.

**How it showed.** 5727d02d stored a file without a key, and refused its rerun. After the upgrade, the same command stores it again if its rows are now read differently, as under a line of units in radians. This is a regression.

**Cause.** The key is made from the values as they are read, and so is the look for stored rows.

**Fix.** If the catalog has a key of just as many rows, the sender makes the key in the old readings too: without the position's unit, without the sign of a sexagesimal declination,
and in those that a repeat with a key is already compared in. The refusal names the batch to replace. To compare ids alone would refuse every nightly file of a fixed list of stars.

We gave 15 kinds of misread CSV to 5727d02d and then to this build. Four were stored twice, and none is now. The others were refused by that release, or were found by their rows already.

**Test.** `test_a_rerun_is_refused_though_an_earlier_release_misread_it`, in [`test_files_stored_once.py`](../../tests/test_files_stored_once.py), fails without the fix.

**Cost.** Such a file is read once more for each reading that differs. A file that was sent without its `unit`, and is sent again with it, must now name that batch in `replaces`, or have a key.

**Independent check.** The tester only ran the old script, and the rerun was refused.
