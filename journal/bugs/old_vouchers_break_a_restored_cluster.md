# A restored cluster committed its predecessor's vouchers, for rows that none of its disks had

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `old_vouchers_break_a_restored_cluster`, a sender was held up between delivering a visit and committing it, while its cluster was restored from a back-up on
the same machines. The new cluster acknowledged the visit. If it had fewer nodes, every gateway panicked on that entry, for ever.

**The cause.** The two clusters had the same seal, and nothing sealed said whose it was. The ledger looked up a holder's number without checking that there was such a node.

**The fix.** The brief names its cluster under the seal, and orders and vouchers name their brief's attempt. A gateway refuses another cluster's, and the sender sends the rows again.
An entry that names a node which never joined is void, so a ledger that already has one can be followed again.

**Tests.** `vouchers_of_another_cluster_are_refused_though_it_had_the_same_seal` and `a_commit_that_names_a_node_which_never_joined_is_void`.

**The cost.** Briefs and vouchers are 17 bytes longer.

**Independent check.** The script passes for both sizes of cluster. It had to be adapted in one respect: it now takes the ledger members' addresses from what etcd advertises.
The first test failed with the gateway's check taken out. With the ledger's check taken out, the second panics as the gateways did.
