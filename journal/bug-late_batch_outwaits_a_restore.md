# A sender's first batch after a restore can undo a drop, if it is held up for long enough

**This is open.** It is what remains of [a wider bug](bug-sender_outlives_a_restore.md).

**Found by** a developer, while mending that bug.

**How it shows.** A sender has heard of version 6. A back-up of version 1 is restored at the same address, and the sender stays connected. Its very next batch is held up on its way.
Meanwhile its catalog is dropped, and other batches take the new cluster to version 6 or beyond. The late batch is then accepted, and the catalog comes back with those rows alone. No row is lost.
The same happens to a batch that was already being sent when the address changed hands, if its next attempt is the one that is held up.

**Cause.** An attempt names a version, but not the cluster that had it. Once the new cluster has reached that number, a gateway cannot tell this attempt from one that was sent after the drop.

**What was tried.** Refusing versions that the cluster has not reached mended every case in which any batch of the sender arrives before the cluster has caught up.

A sender was then built that remembers no version, and asks for one before every batch. Its batch was held up after each of 0 to 7 frames, once each. A batch that was begun after the restore never brought the catalog back.
But one that was in doubt from before the restore did so in five of the eight cases, for its attempts must all name the same version. Distrusting only an old version, or one from before a broken connection, would leave the same gap.
That change was not kept. It mends half of the bug, adds a round trip to every visit, and had not been through the fault tests. It would also have let this bug's test pass for a wrong reason, since the test would hold up the question and not the batch.

A whole fix would name the cluster wherever a sender is told a version, and in every attempt. That adds to the protocol, and was not tried, for lack of time.

**What to do meanwhile.** Stop the senders before a restored cluster takes over their address, and have each connect again afterwards.

**Its test** is [`late_batch_outwaits_a_restore.py`](../tests/known_issues/late_batch_outwaits_a_restore.py), which is expected to fail.
