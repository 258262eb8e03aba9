# With three of the ledger's disks lost, it waited for ever though two current copies ran

**Found by** the independent search of commit 5aa71dc.

This is beyond what is [promised](../../docs/operating/ledger.md), which is two disks.

**How it showed.** In `three_lost_disks_end_the_ledger`, three members come back on empty folders while the other two keep running.
They waited for "a quorum of sound disks", even when all three were named in `--presume-lost`. The cluster answered nothing, though every row was on its nodes.

**The cause.** A returning member copies the ledger only after a quorum has committed a write without it, and two members are no quorum.

**The fix.** It cannot be cured without a person, for an acknowledged write may have been on just the three that were lost. But an operator can now accept that, by naming them all in `--presume-lost`.
The first of those named then starts under its old identity with no entries at all. It cannot stand for election, and only lends its vote. The three make a bare quorum, so the leader is
whichever of the other two has the newer disk. The rest then take a copy as usual. The rule is `plan_rescue` in `ledger_member/plan.rs`.

Nothing of this can happen within the promised faults, because it needs a majority of the members to be named by a person. `--presume-lost-after` does not count towards that.

**The tests.** `told_that_three_disks_are_lost_the_ledger_goes_on_from_the_newer_of_the_other_two`, in `crates/launcher/tests/ledger_members/main.rs`, with the two running and with the two stopped.
A unit test in `plan.rs` lists the cases in which no vote may be lent. The script's search now succeeds.

**The cost.** Nothing. If entries were lost, P25 is the only defence, as [the page on clusters](../../docs/operating/ledger.md) says.

**Independent check.** The rule was only read, and its test passed five times of five on an overloaded machine. No way was found to lend a vote unless a person has named a majority.
But if the flag is left on, and later one of the named members is empty while the other two are only down, a vote is lent without anybody being asked again. That [did lose a batch when it was tried](presume_lost_left_on_loses_writes.md), and a person must now confirm each rescue.

**Independent check.** A later one ran four rescues in turn on one cluster, after 3,500 batches: of three disks and of four, with the rest running and with the rest stopped. In two of them the first lender was killed
three times as it started. Each took 5 to 13 s, and left exactly the acknowledged rows. The test of the rescue failed with `plan_rescue` taken out.
