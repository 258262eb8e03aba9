# The ledger stays down after a confirmed loss, if one of the lost disks is old

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix that caused it](bug-replaced_clone_completes_a_cold_quorum.md).

**How it shows.** The logs call one disk old and three empty. The operator names all four in `--presume-lost`, and creates the files that confirm it. The ledger stays down, and no longer calls that disk old. Commit `5727d02d` starts at once, with the names that its own logs give.

**Cause.** A pledge clears `is_last_turn`, on the disk too (`consensus/src/member/cold_start.rs`). So the old disk is sound in the next census, and the members that were named are no longer just those that are lost. Any pledge that leads to no epoch makes an old disk pass for sound in that way.

**Test.** [`confirmed_loss_with_an_old_disk_never_starts.py`](../tests/known_issues/confirmed_loss_with_an_old_disk_never_starts.py), which is expected to fail.
