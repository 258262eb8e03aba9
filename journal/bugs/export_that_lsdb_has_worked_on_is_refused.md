# An export that LSDB had worked on was refused

**Found by** an independent tester, in release 0.6.

**How it showed.** After a cross-match in LSDB, an export could not be searched, for it had no column `id`.

**Cause.** LSDB keeps the property `skyweave_col_id` when it renames or drops that column.

**Fix.** The property counts only if its column is there.

**Test.** `test_a_property_that_names_an_id_which_is_gone_is_passed_over` in `tests/test_hats.py`, which fails on 0.6.

**Cost.** None.
