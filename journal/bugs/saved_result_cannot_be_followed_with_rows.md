# A saved result could not be followed with its rows

**Found by** an independent tester.

**How it showed.** `follow(rows=True)` was `InvalidInput` for any saved result, and `NotFound` for one that had been renamed.

**Cause.** The follower searches by `batch=`, which a saved result refused. It also asked for today's name at the change's own version.

**Fix.** A search for a saved result's one batch is a search of that result. If the name meant nothing at the change's version, the follower reads the latest, and then checks that the key still has that version.

**Test.** `test_a_saved_result_is_followed_with_its_rows_under_any_of_its_names` failed on release 0.6.

**Cost.** None.
