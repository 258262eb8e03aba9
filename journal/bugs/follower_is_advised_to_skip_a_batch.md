# A follower was advised to skip a batch

**Found by** an independent tester of the fixes to writes.

**How it showed.** A result was renamed into a private space, and a catalog took its old name. Another user who followed from before was told to ask for the version of that catalog's first batch.

**Cause.** [Our own fix](follower_skips_batches_after_a_rename.md) hid the private table with the error of a query.

**Fix.** The follower is told of the rename, and to follow since that version.

**Test.** `test_a_follower_is_led_past_a_table_that_has_become_private`, in `tests/cluster/test_ownership.py`.

**Cost.** None.
