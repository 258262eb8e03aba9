# One gateway's stuck disk stopped the collection of garbage on every node

**Found by** an independent tester of the core.

**How it showed.** A statement's upload spilled to a gateway whose disk stood still. Another gateway answered the client. No node freed anything for as long as that disk was stuck.

**Cause.** The stuck thread owned the statement's lease, and its gateway went on renewing it.

**Fix.** A server whose disk has stood still for a minute counts as down, and so now renews no lease, as if it were. That covers any work that may be stuck, where moving this one lease out of its thread would not.

**Test.** `test_a_gateway_whose_disk_is_dead_no_longer_holds_up_collection`, in `tests/cluster/test_faulty_disks.py`.

**Cost.** Other long calls on that gateway lose their leases too. They fail explicitly if their rows are collected.
