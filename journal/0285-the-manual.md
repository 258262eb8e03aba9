# A manual that says first what most people need

**The problem.** Several pages began with their corners or with bare code. The page on SQL reached matches after 90 lines about names, numbers and times.
No page said how a batch is committed or what to do when a rack dies, and two kept accounts of past runs.

**What was chosen.** Three short pages are new: matching, how it works, and a glossary. Each other page now opens with its purpose, and its sections go from the usual to the rare.
We did not shorten the references by dropping their corners, because each corner is a promise that a test holds. The price is that the pages on files, SQL and sharing are still long.

Reading the pages side by side found one that was false. The page on clusters still said that the ledger has no checksums and is not scrubbed.

## What was cut from the guarantees and the promises

It is kept here as it was written. The table of the last check's nights is in [0190](0190-the-check-of-the-new-ledger.md).

### The README's figures

No test holds these. They were measured on `e035480`, and compared with [the raw report](../bench/results/400-machines/report.txt).

| figure | the report has |
|---|---|
| p99 191 ms | 190.7, the worst of six nights that followed the first. The first, straight after the load, had 270.5 |
| p99 550 ms when a rack falls silent, and none failed | 550.1, and none, in one night |
| 673 million pairs in 7 to 9 s | 672,644,543 in 9.41, 7.19 and 7.33 s. The count was checked in full, and the ids in samples |
| loading in 80 s, and 70 minutes to compile | **nothing**: no raw result was kept |

Ingest, queries and healing can still be too slow on a machine that is far more crowded than that. With 19 nights sharing a disk,
two did not heal within 120 s, and a save timed out at 60 s. [That has not been tried again](bugs/crowded_machine_heals_too_slowly.md).

### The last audit

**The last audit on 30 real one-core machines failed, and it has not been run on real machines since.** It found no wrong answer and no lost or split batch,
but some queries timed out, and healing took over five minutes. Many small batches on a few patches of sky had made segments faster than those machines could merge them.

Such senders are now [slowed and refused](../docs/operating/operations.md#small-segments). With that change, the same audit has been
[played on one machine](bugs/the_audit_of_thirty_machines.md). It passed when that machine was idle, and failed on availability when it was overloaded with other work.
[The journal](0116-the-nights-before-9d90355.md#the-audit-of-30-real-machines) has the counts.


### Limits that were mended, in whole or in part

| | limit | source | did it contradict a promise? | now |
|---|---|---|---|---|
| L1 | A long flood of small visits to one patch makes segments faster than they merge: queries time out and lost copies come back too slowly. | README.md, What it does not do; guarantees.md, The last audit | **Yes:** P60 and P65, and the brief's "answers in seconds" (P64) | Mended by [limits on small segments](../docs/operating/operations.md#small-segments). See P60 |
| L2 | On a very crowded machine, healing took over 120 s and a save timed out. | guarantees.md, How it is checked | **Yes:** P60 says "slow" machines are survived, but only a rack and one more | [Stands](bugs/crowded_machine_heals_too_slowly.md) |
| L3 | One-way cuts are owed no progress. | guarantees.md, The last audit | **Yes:** P59 to P61 make no such exception for a machine that is cut off one way | The rough nights do ask for progress under one-way cuts |
| L4 | A cold start waits for all five members of the ledger, or for a person. | guarantees.md, The ledger | No: operations.md names it as the exception to P65 | Stands, as [a limit](../docs/operating/ledger.md#a-cold-start-needs-all-five-members) |
| L6 | Three of the ledger's disks lost at once lose the cluster. | guarantees.md, Not promised | No: that is more than a rack and a machine | An operator can now [have it go on](bugs/three_lost_disks_end_the_ledger.md) from the other two |
| L8 | Bytes that flip in a running member's database need a restart by hand. The ledger is not scrubbed, and a cold start cannot find flips in the last writes. | guarantees.md, Not promised; cluster.md, What is not there yet | **Yes:** P19, P24 and P65 promise survival and self-healing with a rack and a machine "damaged" | Gone. Every entry has a checksum, and a running member finds and mends damage by itself |
| L9 | A member may die of a database cut short or a bad sector, or of a full disk if it is woken. | guarantees.md, Not promised | **In part:** P65, unless something restarts it, as the systemd unit does | Stands. The systemd unit now restarts it however it exits |
| L11 | A dishonest sender can make pairs with its own batch missing or false, spoil its key's fingerprint, and use its orders after its token is revoked. | guarantees.md, Not promised; security.md, Senders and nodes | **Yes:** P1 and P86, unless `--relay-visits` is on | [Mended](bugs/sender_makes_its_own_pairs_false.md) |
| L15 | A part of a retracted load may be accepted by a cluster restored since it was sent. | guarantees.md, Not promised | **In a corner:** P36 | [Mended](bugs/restore_forgets_retracted_loads.md) |
| L23 | A load whose first part races a batch with other columns may be unable to finish, and a drop discards parts that were acknowledged. | cluster.md, Loading a large catalog | No: both are explicit | The race is [mended](bugs/load_stranded_by_a_different_margin.md). The rest stands |
| L25 | Certificates can be neither revoked nor renewed. Tokens never expire, and the pass is shared and cannot be taken back. | security.md | No | A pass can now be taken back. The rest stands |
| L27 | A dozen addresses can take every connection to the HTTP port. | security.md, Not covered | **Yes:** P80, and without a token | Mended by [the gate](../docs/operating/security.md#the-gate) |
| L28 | A token's holder can ask for more work, memory or disk than there is, and the holder of the pass can fill a node's memory. The number of catalogs has no limit. | security.md, Not covered | **Yes:** P78 to P80 | Memory now has [a budget](../docs/operating/sharing.md#one-budget). A token's holder can still slow a server, or use up its disks |
| L30 | Planning, a window and a sort cannot be stopped, and a right-side filter keeps its turn for minutes. | security.md, Not covered | **Yes:** P82 says "at once" | A step of planning still cannot be stopped, but holds up only its own user. That is [a known issue](bugs/planning_outlives_its_call.md) |
| L31 | SQL's memory is counted only as DataFusion reports it: one statement took a gateway to 1.8 GiB. | security.md, Not covered | **Yes:** P79 | It now counts within [that budget](../docs/operating/sharing.md#one-budget) |
| L35 | Positions in radians, hours or another frame are taken for ICRS degrees if nothing declares them, and FK5 J2000 is taken for ICRS. | files.md, Ids and positions | No: nothing shows it | Names and ranges that show it are now refused, as P143 says. The rest stands |
| L37 | A pattern over a HATS collection reads the margin's copies too. A catalog's own `Npix`, `Dir` or `Norder` is lost when its export is read back. | journal/0064, Seen, and not fixed | **Yes:** P1 (pairs twice) and P97 | Mended |
| L38 | A VOTable that warns of truncation only in an `INFO` of its own is read without a word. | journal/0064, Seen, and not fixed | **Yes:** P101 | Mended |
| L39 | TAP writes an infinity as null in JSON, and uses the first of two uploads that have one name. | journal/0064, Seen, and not fixed | **Yes:** P96 | Mended |
| L43 | Nothing tests the systemd unit, an upgrade between builds, the real S3, JDBC, TOPCAT, an embedded store's loss of power, or data larger than memory. | guarantees.md, Promises that only other tests check | No, but P28, P71 and P77 are unproven | Older stores, older back-ups and an embedded store larger than a limit on its memory are now tested, and a night that is played by hand upgrades a cluster. The rest stands |
| L47 | With a site's own etcd, it is up to the site that no member starts on an old disk. | operations.md, Deploying | **In part:** P19 and P24 then rest on the site | Gone. The ledger runs inside Skyweave, and a site's own etcd cannot hold it |
