# A replaced machine of the ledger that never stopped can vote with a member that has not heard of the change

**This is open, and it can lose acknowledged batches.** It is what remains of [two](bug-replaced_member_knows_its_own_name.md) [wider bugs](bug-leader_keeps_the_old_machine.md). Commit 5aa71dc has it too.

**Found by** a developer, while mending those.

**How it shows.** A member's host name is given to a new machine while the old one still runs. One other member keeps the old address, because it was not told or cannot reach the name servers, and the new machine cannot reach it.
A later cut then makes two quorums, one with each machine, and a batch that the first acknowledged is missing from the second.

**Cause.** Both machines have the same identity in etcd, and that member has seen nothing that tells them apart.

**What was tried.** Members call a caller back, and keep looking up each other's names. Both need the member to hear from the new machine or from its name servers.
A new machine could wait for all the other four, but then no machine could be replaced while a second is down, which is promised.

**What is left to try.** Members could pass on to one another which process they have found, or a new machine could join under a new identity, by etcd's own change of members. Either changes how the ledger is formed, and there was no time to test it.

**What to do meanwhile.** Stop the old machine before its replacement starts.

**Its test** is [`member_keeps_an_old_address.py`](../tests/known_issues/member_keeps_an_old_address.py), which is expected to fail. It needs root.
