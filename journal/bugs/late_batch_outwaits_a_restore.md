# A sender's first batch after a restore could undo a drop, if it was held up for long enough

**Found by** a developer, while mending [a wider bug](sender_outlives_a_restore.md). Its script was `late_batch_outwaits_a_restore`.

**How it showed.** A sender had heard of version 6. A back-up of version 1 was restored at the same address, and the sender stayed connected. Its very next batch was held up on its way.
Meanwhile its catalog was dropped, and other batches took the new cluster to version 6. The late batch was then accepted, and the catalog came back with those rows alone.
The same happened if `skyweave serve` was started on an older copy of its store's folder.

**Cause.** An attempt named a version, but not the cluster that had it. Once the new cluster had reached that number, a gateway could not tell this attempt from one that was sent after the drop.

**Fix.** Whenever a gateway tells a sender of a version, it now also names its *era*, which is a stretch of time in which versions only rise (`crates/protocol/src/moment.rs`).
Every attempt repeats both, whether it is a batch by either route, a save, a retraction or a drop. One function refuses an attempt from another era (`check_fenced`, in `crates/cluster/src/gateway/eras.rs`).
The sender of a batch then asks for the present version and era, and sends the batch again. Its caller notices nothing, unless an earlier attempt is in doubt. Then the call ends with `OutcomeUnknown`, and the batch can be sent again with its key.

A cluster's era is its name, since a restored cluster has a new one. A copy of a store's folder has the store's name, so a store's era lasts only while some process has it open. The first to open it writes a random name
and the latest version into its `lock` file, for the others to read. An attempt from an earlier opening is still taken if its version is no later than that one, for every drop since then fences it.
So a server that is merely restarted refuses nothing.

An earlier try had the sender ask for a version before every batch. That cost a round trip, and did not help a batch that was in doubt from before the restore.

**Tests.** Both cases of `test_nor_does_the_first_though_the_store_reaches_the_old_version`, in `tests/backup/test_late_sender.py`, were seen to fail without the fix. The first of them is the old script.
`test_a_sender_goes_on_with_a_store_that_has_passed_the_old_version` shows that later batches are stored. `nothing_is_done_as_of_a_version_of_another_cluster`, in `crates/fuzz/tests/hostile/senders.rs`, covers each kind of attempt.
A test in `crates/cluster/src/embedded.rs` shows that a store which is shared, or closed and opened again, refuses nothing.

**Cost.** This adds to the protocol: 19 bytes, or 38 for a store, at the very end of attempts, receipts and the replies that give a version. An earlier build ignores them, so the protocol's number has not changed, and old and new builds still work together.
But an attempt is guarded only if both ends are new. `builds_with_and_without_eras_understand_each_other`, in `crates/wire/src/gateway/mod.rs`, checks both directions.
A store's `lock` file, which was empty, now has one line. Neither `health` nor `restore` names an era, so a connection's first batch now asks for the version even if it follows one of those.

A cluster whose ledger and nodes are all put back to older copies of their disks keeps its name, and so its era. That is no way to go back that the documents offer: restore a back-up instead.

**Independent check.** A tester looked for senders that are now wrongly refused. Two senders stayed connected to one server, to two servers on one store, and to a cluster, all upgraded from `5aa71dc`, while servers and gateways were killed 97 times. All 6,540 batches were acknowledged without an error, and each was stored once. A sender also went on with older copies that were behind, level and ahead. A batch that is held up on its way was not tried again.
