# An ingest that began after a drop could end at once as `OutcomeUnknown`, if one gateway was slow

**Found by** an independent check of another fix, in a night of faults.

**How it showed.** A night of faults met it twice, with two gateways paused. An ingest that had 30 seconds failed after 0.4, though its catalog had been dropped before it began. Sent again, it succeeded.

**The cause** was the fix of `write_beside_a_drop_spins_until_its_timeout`. A connection's first attempts know only of the version that it last heard of, which may be from before the drop.
One attempt went to a paused gateway. The next was refused as final, and the call ended without waiting for the first. The ledger could not say that the first had done nothing,
because another sender had used the same key in the new catalog of that name.

**The fix** has two parts. No attempt gets in after a drop, so the ledger now looks for the key only in the first catalog that had the name since the attempt's version.
And a final refusal ends a call only when no other attempt is under way, for that one may still bring a receipt or clear the doubt.

**Tests.** `a_drop_does_not_end_a_call_while_a_slower_attempt_may_still_be_answered`, and a new case in `a_drop_is_a_verdict_on_attempts_at_a_key_only_if_none_can_have_got_in_before_it`.
Each was seen to fail without its part of the fix. The night itself was not played again.

**The cost.** A call that is in doubt for good may wait for a silent gateway's five seconds before it says so.

**Independent check.** This was mostly by reading. The verdict was followed through a key that was used before the drop, a name that was dropped twice, a drop of only a load, and a drop that has expired.
In each, the ledger either proves that no attempt got in or leaves the doubt. The client's test passes, and so does the script of the fix that caused this.
