# `cluster status` could miss a member's vote

**Found by** a run of the tests.

**How it showed.** `test_the_ledger_is_whole_as_soon_as_all_its_members_have_been_started` failed once on a busy machine, and nobody has reproduced that.

**The cause.** This is the likely one. A member says that it votes only while it knows a leader, and a busy machine has short elections. The command asked every member twice, once through a gateway, and a single such moment made the cluster unhealthy.
A leader also handed over whenever its sync was slow and not among the first three, even if all disks were slow.

**The fix.** There is one roll call. For two seconds it asks again any member that runs on a working disk. A leader [hands over only to a much quicker member](../0500-when-a-leader-gives-way.md). If the test fails, it now prints the cluster's health and the members' logs.

**The test.** `a_roll_call_outlasts_a_second_without_a_leader`, in `crates/consensus/src/simulation/leaders.rs`.

**The cost.** `health` takes two seconds while a member that it can reach is cut off from the others.
