# A burst of small upserts held a plain batch up, and timed out itself

**Found by** an independent tester.

**How it showed.** While 400 upserts with ids of text were submitted at once, a plain batch waited for tens of seconds, and many upserts ended in doubt.

**Cause.** All ids of text count as overlapping, so each commit defeated every other upsert. All then raced for the catalog's one reservation, which had no queue. A plain batch had to fit into a gap between two reservations.

**Fix.** Upserts whose ids overlap wait for one another within their gateway, and queue in the ledger. A plain batch waits only for the turns that it finds there, and is never refused for one. See [the design](../1160-one-queue-for-objects-and-rows.md).

**Test.** `every_racing_change_and_batch_commits_within_a_few_turns_of_others`, in the simulation.

**Cost.** Such upserts commit one at a time, and each looks its rows up twice. The burst took 8.7 s of processor time, and the same upserts one after another 8.0 s. In one run a plain batch still waited 5 s, which I first took for a flaw in the queue. The same pause came in a run with no burst, on a machine whose disk was shared.
