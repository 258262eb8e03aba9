# Upserts with ids of text shut plain batches out

**Found by** an independent tester.

**How it showed.** With 1,500 small upserts under way in a cluster, plain batches of that catalog ended in doubt at a timeout of 10 s.

**Cause.** It is [that of the burst](burst_of_upserts_holds_up_other_batches.md). The wait was limited for each reservation, and began afresh for the next.

**Fix.** The same. In 45 s, 185 plain batches were stored, and the longest waited 0.7 s.

**Test.** `every_racing_change_and_batch_commits_within_a_few_turns_of_others`, in the simulation.

**Cost.** A plain batch looks once at the gateway's copy of the queue, which is nearly always empty. It makes no further call or entry.
