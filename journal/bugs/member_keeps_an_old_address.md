# A replaced machine of the ledger that never stopped could vote with a member that had not heard of the change

**It could lose acknowledged batches.** It was what remained of [two](replaced_member_knows_its_own_name.md) [wider bugs](leader_keeps_the_old_machine.md). Commits 5aa71dc and 9d90355 have it.

**Found by** a developer, while mending those.

**How it shows.** A member's host name is given to a new machine while the old one still runs. One other member keeps the old address, because it was not told or cannot reach the name servers, and the new machine cannot reach it.
A later cut then makes two quorums, one with each machine, and a batch that the first acknowledged is missing from the second.

**Cause.** Both machines have the same identity in etcd, and that member has seen nothing that tells them apart.

**What was tried.** Members call a caller back, and keep looking up each other's names. Both need the member to hear from the new machine or from its name servers.
A new machine could wait for all the other four, but then no machine could be replaced while a second is down, which is promised.

**Fix.** Each start of a member has a number. Members pass on the latest number for each name, store it, and exchange nothing with a peer until it has confirmed them all.
[The decision](../0080-one-process-for-each-member.md) has the argument and the costs.

**Tests.** [`old_address.rs`](../../crates/launcher/tests/ledger_members/old_address.rs) has two schedules with real members, and needs no root.
The script that first showed the bug is now [`tests/audit/replaced_machine.py`](../../tests/audit/replaced_machine.py). It needs root, so `make audit` plays it.

**Independent check.** The script is stricter than it was. It has the same cuts and waits, but it used to stop as soon as the old quorum refused the batch. Now it also needs the new quorum to answer with exactly the first two rows.
On 9d90355 it still fails: the second batch is acknowledged, and the new quorum's ledger then ends before what a node has seen. It passed on `c66f848` and on `fe2277f`.
