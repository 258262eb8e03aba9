# A gateway that was paused in the middle of a commit could still adopt another ledger

**Found by** an independent tester, who tried to break [the first fix](gateway_outlives_its_ledger.md).

**How it showed.** The script was `busy_gateway_outlives_its_ledger`. A gateway was paused while it took visits, and the ledger was founded anew meanwhile.
In 3 of 36 tries it went on with the new ledger, and acknowledged a batch that the restored cluster did not have.

**Cause.** It made sure of its ledger only at the start of a call. A commit that was past that point read the new ledger unchecked, and the entry that it found became the one by which the ledger was recognised.

**Fix.** The check is also made after entries have been read, and before any is applied. A checkpoint must be of the same cluster, and a fold checks first, like any other write.
An append is given up, and left in doubt, if the process finds that it has been paused for some seconds meanwhile (`ledger/src/ledger.rs`).

**Test.** `a_follower_that_is_paused_in_the_middle_of_a_proposal_does_not_go_on_with_another_log`, in `ledger/tests/logs/etcd_replaced.rs`.

**Cost.** A pause of three seconds now leaves a commit in doubt, where five did before. The client sends it again by itself.

**Independent check.** Nine times, four gateways were paused while they took visits, and a back-up was restored into a new cluster whose ledger had the same addresses. Three of those times the old nodes ran on. Twice more the gateways were not paused. None of the 44 answered or acknowledged anything afterwards, and the new cluster had exactly its own rows. With the same ledger, 14 pauses of 2 to 4.5 s failed no call, and each of 1,227 batches was stored once. But gateways that are left running claim empty nodes at their old nodes' addresses for the old cluster. The new cluster then says so, and does not become ready.
