# One bad inode kept a cluster unhealthy

**Found by** an independent tester of healing.

**How it showed.** One file could not be examined, opened or deleted. Its segments were copied again, but its size stayed in the node's `unchecked_bytes` for good.

**Cause.** Each failure to examine a file marked it as unchecked, even after the scrub had given it up.

**Fix.** A file that has been given up is not unchecked, for nothing in it counts. If it can be opened again, it is checked again, as before.

**Test.** `a_file_that_cannot_be_examined_is_unchecked_only_until_the_scrub_gives_it_up` in `crates/store/tests/store/faults.rs`.

**Cost.** None.

**Independent check.** An independent tester gave two nodes a bad inode each, and restarted one of them with it. After 130 s the cluster was healthy. With two other nodes killed, it still counted every row.
