# A cancelled batch's matches go on beside those of its group

**Found by** an independent tester of [the fix for such matches](small_batchs_matches_outlive_their_call.md).

**How it showed.** A batch with 50 costly tables is cancelled, in a group whose other batches want 60 cheap ones. The nodes are still busy eight seconds later, and the cheap batches still wait.

**Cause.** `cluster/src/gateway/write/group_matches.rs` goes on until half of the tables are no longer wanted, whatever each of them costs.

**Fix.** The count of tables was a guess at their cost, and is gone. Once any sender has left, the match has a second to end. It is then begun again for those who remain, without the rows and tables of the others.
That second doubles each time, up to eight. We did not fall back on matching each batch alone, because in an overload one lost sender would then multiply the calls of a whole group.

**Test.** `test_a_cancelled_batchs_matches_end_though_its_group_wants_more_tables_than_it` in `tests/sharing/test_stopping_batches.py` is the tester's scene. A first test, with simulated delays, passed without the fix too, and was taken out.

**Cost.** A gateway keeps a group's rows until its match has ended. If that match takes over two seconds and a sender leaves, the work done for the others is done again.
