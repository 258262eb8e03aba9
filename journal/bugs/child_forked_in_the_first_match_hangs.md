# A child that was forked during the first `skyweave.match` hung

**Found by** an independent tester of the documents.

**How it showed.** 9 of 36 such children hung in their own first match, despite its timeout. The release did so too.

**Cause.** `tempfile` finds its folder on first use, under a lock that the child inherited without its thread.

**Fix.** A fork waits while that folder is made, as it does for pyarrow's first use.

**Test.** `test_a_child_that_is_forked_during_its_parents_first_match_can_match`, in [`test_processes.py`](../../tests/embedded/test_processes.py), fails without the fix.

**Cost.** None.

**Independent check.** The tester ran the finder's script, and none of 36 children hung.
