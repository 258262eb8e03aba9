# A pledge made an old disk count as sound

**Found by** an independent tester of the ledger, in [the fix for a replaced clone](replaced_clone_completes_a_cold_quorum.md). No release had it.

**How it showed.** One disk was old and three were empty. The operator named those four with `--presume-lost` and confirmed the loss, as the manual says. The ledger stayed down, and its logs no longer called the disk old.

**The cause.** A member that pledges itself to an epoch notes that it has asked for a turn, so that its disk does not look old if it is stopped just then. The note also excused every turn that it had missed before.
So the founder's second census counted three lost disks where four were named, and began no epoch. Any pledge that led to no epoch did the same, and the disk could then complete a quorum.

**The fix.** The founder tells each member whether its disk is old, and such a disk gets no note. It stays old until it has copied the log.

**The test.** `an_old_disk_is_still_old_after_a_pledge_that_led_to_no_epoch`, in `crates/consensus/src/member/cold_start.rs`.

**The cost.** The request for a pledge has one more byte at its end, which 5727d02d neither sends nor reads.
