# A copy that had been read answered lost times when it was put back

**Found by** an independent tester.

**How it showed.** A copy was read once to check it, and later took its original's place. It gave its own rows for the time of a batch that it lacked.

**Cause.** The reading made the copy remember its own path and forget its original's.

**Fix.** `segments/copied` keeps the original's path, so the copy knows that place whenever it arrives there, by copying or by renaming.

**Test.** `test_a_copy_that_is_put_back_uses_no_lost_version_or_id_or_time` in `tests/embedded/test_copies_that_go_on.py`.

**Cost.** None.
