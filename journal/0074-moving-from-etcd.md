# Moving a ledger from etcd's files

A cluster of 9d90355 or 5aa71dc has five folders of etcd's. They differ, for any member may lag, and two may be old, damaged or empty.

| option | why not |
|---|---|
| read the log from the running etcd, as a gateway does | it keeps etcd's client, and needs an etcd to be installed and to have a quorum |
| a command that converts one folder | a person would have to choose the newest of five, and copy the result to four machines |
| each member converts its own folder | the five results have different tails, which must then be reconciled anyway |
| **offer the old files to an ordinary cold start** | chosen |

etcd's log ends at a term and an index, as ours does, and its terms are all below our first epoch. So a member that has no whole log of its
own shows the end of etcd's. The cold start waits for all five and picks the newest, by the argument of [0071](0071-why-the-ledger-is-safe.md).
Only that member converts, and the others copy from it. A member's new log counts only once its label says that it is whole, so the move can
be interrupted anywhere. If the old build runs again in between, the members refuse to go on ([0077](0077-the-review-of-the-ledger.md)). The old files are deleted when their member serves, which is after the new log is on three disks.

**The database is not enough.** etcd writes it every 100 ms or so, and its log at once. So the entries after the database are replayed. That
takes only writes, deletions, and transactions that compare revisions. Entries that were not known to be committed are replayed too: they may
have been acknowledged by a leader whose disk is gone, and otherwise their gateways were left in doubt.

**The database has no checksums.** The old launcher had members compare digests at a cold start, and that is kept. The digests now also
cover the committed part of the replay, so a wrong note of the last applied entry shows too. If only two disks have something and they differ, the move waits for a person.
Each member also checks its own files, as [0155](0155-what-the-move-checks.md) explains.

**Positions stay.** They were etcd's revisions. Each old entry carries its own, and the new log's indexes begin above the last of them.

**What is refused.** An etcd that several clusters share under different prefixes, or that has other kinds of transaction, is left as it is.
Such a cluster moves by a back-up and a restore, like one on a site's own etcd.

**What was tested.** `tests/cluster/test_moving_from_etcd.py` has a real cluster of each of the two commits.
