# A slow gateway dated batches before they were sent

**Found by** an independent tester.

**How it showed.** While two of five nodes were paused, a gateway whose clock was a minute slow dated batches seconds early, so `at=` gave rows from the future.

**Cause.** A silent node's answer kept its vote for ten seconds, but was moved on by two at most. It thus passed for a slow clock.

**Fix.** An answer is moved on by all the time that has passed, as long as the process's two clocks agree on how long that is. Other answers count only if there are too few of those. [Each rack has one vote](../1120-each-rack-has-one-vote-on-the-time.md).

**Test.** `a_slow_machine_is_outvoted_while_two_racks_are_silent` in `crates/gateway/src/view/roster/clock.rs`.

**Cost.** None.
