# Submit waits for each table with a struct

**Found by** an independent tester.

**How it showed.** `submit` waits for a round trip to the gateway for each table that has a struct, so such batches go one at a time.

**Cause.** `needs_known_roles` is true of any table with a struct, and the catalog's columns are then asked for on the caller's thread each time (`python/skyweave/_tables.py`).

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/submit_waits_for_each_table_with_a_struct.py` is expected to fail.
