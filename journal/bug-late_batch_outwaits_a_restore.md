# A sender's first batch after a restore can undo a drop, if it is held up for long enough

**This is open.** It is what remains of [a wider bug](bug-sender_outlives_a_restore.md).

**Found by** a developer, while mending that bug.

**How it shows.** A sender has heard of version 6. A back-up of version 1 is restored at the same address, and the sender stays connected. Its very next batch is held up on its way.
Meanwhile its catalog is dropped, and other batches take the new cluster to version 6 or beyond. The late batch is then accepted, and the catalog comes back with those rows alone. No row is lost.

**Cause.** An attempt names a version, but not the cluster that had it. Once the new cluster has reached that number, a gateway cannot tell this attempt from one that was sent after the drop.

**What was tried.** Refusing versions that the cluster has not reached mended every case in which any batch of the sender arrives before the cluster has caught up.
A whole fix would name the cluster in every receipt and every attempt. That changes the protocol, and was not tried.

**What to do meanwhile.** After a restore, have each sender connect again.

**Its test** is [`late_batch_outwaits_a_restore.py`](../tests/known_issues/late_batch_outwaits_a_restore.py), which is expected to fail.
