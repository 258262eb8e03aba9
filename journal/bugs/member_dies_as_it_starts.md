# A member of the ledger was now and then killed as it started

**Found by** an independent check of another fix.

**How it showed.** On a busy machine `skyweave cluster up` said that a member had died, and its log ended at "founding a new ledger".
This came with the fix of `stranger_kills_ledger`.

**The cause.** The front said that it was ready with a byte on the lifeline, and the member then asked the kernel for SIGKILL at any
event on that lifeline. The kernel wakes a reader before it sends the signal for the same byte. A small program that does just this
got the signal 9 times in 20,000. The real member did not die in 4,000 starts, so this cause is inferred.

**The fix.** The front says that it is ready on its standard output, and nothing is ever sent on the lifeline. A front that was paused
also outlived its member, and kept the ports from the next start. The kernel now kills it with its member.

**The test.** `the_front_never_writes_on_the_lifeline` and `a_member_that_is_killed_while_its_front_is_paused_can_be_started_again`
in `crates/launcher/tests/ledger_members/front.rs`. Both failed before.

**The cost.** Nothing.

**Independent check.** On a busy machine, three ledgers of one member were started 416 times in all, and killed at random moments of their first 1.5 s. None ended by itself,
and no front or guard was left behind. So few starts could not show a race as rare as this one, so the cause is still only inferred.
