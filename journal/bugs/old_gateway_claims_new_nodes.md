# A gateway that was left running claimed the empty nodes of the next cluster

**Found by** trying a suspicion with real processes. Commit 9d90355 has it. No row was at risk.

**How it showed.** A cluster's ledger and nodes were replaced by empty ones at the same addresses, as for a restore, and one old gateway was left running.
With the same secrets, it labelled all three new disks for the old cluster, so the new cluster would have been refused by every node until their folders were emptied again.
With new secrets it labelled none, for the nodes do not accept its certificate.

**Cause.** A gateway checks that its ledger is still the same before it reads or writes there. But it greets nodes whatever the ledger says, and an empty disk joined the first cluster that greeted it.

**Fix.** A greeting labels a disk only if it names that disk. A gateway that finds an empty one first asks its ledger, and names the disk only if that answers and is still the same ledger (`greet`, in `crates/cluster/src/roster/mod.rs`).
An empty disk has a new id at each start of its node. So a gateway that is paused between the two steps cannot claim a disk that came later.
A node also takes no rules about senders' passes from a gateway whose greeting it has refused.

**What was not done.** A gateway could stop greeting while its ledger is silent. But those greetings are how it learns that the ledger has been put back to an older copy, and a pause between the check and the greeting would still get through.

**Cost.** The first greeting of an empty disk takes one more call to the node and one read of the ledger. An empty node cannot join while the ledger is down, when it could not have been recorded anyway.

**What it cannot see.** If the old ledger is left running too, the old cluster is alive, and an empty node at one of its addresses looks just like a replaced disk. New secrets keep the two apart.

**Test.** `tests/cluster/test_old_gateway.py`. Its case with the same secrets fails on 9d90355.

**Independent check.** The likeliest harm was a deadlock, since a claim now waits for the ledger and a new gateway waits for the nodes. So on `c66f848`, two of five serving nodes were started on empty disks while the whole ledger was down, then all the gateways, and only then the ledger.
The cluster became healthy with every row. The night `empty disks` held too.
