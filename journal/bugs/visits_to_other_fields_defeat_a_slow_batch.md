# Visits to other fields defeated a slow batch's objects

**Found by** an independent tester of the cluster's core.

**How it showed.** A batch of a million rows with `associate` lost about twenty attempts, and took 33 s and not three, while a telescope sent visits to fields that were degrees away. Through a slow gateway, a smaller one was never stored.

**Cause.** The ledger remembers where objects were lately founded, in up to 131,072 cells, and nine large visits filled that. It then went by whole segments. Turns go by exact places, so nobody waited for the batch either.

**Fix.** The oldest foundings are first kept in 128 larger cells each, so the last 1,024 always fit. Entries of format 11 forget as they did, and so keep their verdicts.

**What is left.** An attempt that outlasts 1,024 foundings is still judged by segments, and one beside the edge of a roughly kept field can lose to it.

**Test.** `large_visits_to_other_fields_void_no_slow_association_unless_they_are_of_format_11` in `crates/ledger/tests/state.rs`. Its second half plays the old rule.

**Cost.** Each follower coarsens one large visit's cells for each that it adds.
