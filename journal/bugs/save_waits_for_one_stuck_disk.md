# A save waited a whole minute for one node whose disk stood still

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `save_waits_for_one_stuck_disk.py`, one node of ten could not sync its disk, and nothing else was
wrong. Batches and queries went on, but a save that usually took a second ended in `OutcomeUnknown` at its timeout of
60 s, every time. That broke P60 of [the promises](../../tests/promises.md).

**The cause.** A caller judged a server only by whether it answered pings, and a ping never touches the disk. So the
gateway waited 60 s for each piece, and then chose the same node for the next save.

**The fix** is one rule, which also cures [a stuck gateway](gateway_with_stuck_disk_hangs_calls.md),
[stuck reads](stuck_reads_hold_queries.md) and [a read-only disk](read_only_disk_fails_calls.md): answering a ping is not progress.

- Each node and gateway has a watchdog, in `crates/store/src/watchdog.rs`, which sees its uses of its own disk begin and
  end. If one has waited 2 s the disk is slow, after 10 s it is faulty, and after 60 s it is dead.
- Every answer to a ping or a greeting says which. `Peer`, in `crates/protocol/src/peer.rs`, then asks other servers
  first, and makes the calls that are under way on another as well. All of it ends by itself when the disk works again.
- `health` lists a faulty disk in `faulty_disks`, and fails. A server with a dead disk counts as down: calls to it are
  given up, and a node's copies are made again elsewhere.

A machine that is only slow must not begin to fail calls. So nothing is given up before a disk is dead, and waiting is counted only
while Linux says that the thread is asleep, which leaves out a wait for a core. A server that was already known to be
slow is given five seconds before another is asked, so that servers which share one slow disk do not all get every call at once.

**The tests.** `test_a_save_does_not_wait_for_a_node_that_cannot_sync`, in `tests/cluster/test_faulty_disks.py`, times out on
`5aa71dc`. `test_no_call_fails_when_every_disk_is_slow` guards the other side, and so passes there too. The two Rust files test their thresholds.
The script's saves now take 2 s. In a trial that left one node's syncs stuck for 100 s under batches, saves and queries, no call failed.
`health` named the node after 12 s, took it for down after 64 s, and passed again after 84 s, when its copies had been made elsewhere.

**The cost.** The replies to a ping and a greeting, and `health`, each have a new field, so the protocol has changed.
Each server has two more threads, and makes an empty, nameless file every two seconds. Work on a disk that stalls for two seconds may be
done twice. `health` fails while any read or write has waited ten seconds, and a disk that stands still for a minute fails calls that might have ended later.

**What it does not see.** The watchdog sees a mapped file when a column of it is first read and when it is checked, and not
during the match in between. If a page must be read again just then and that hangs, the query moves on within a minute, as before, or sooner if any
other use of the disk hangs too. The disks of the ledger's members are not watched.

**Independent check.** It looked for false alarms, and found none. With four seconds added to every sync on every node, a save took 33 s and did not fail, and `health` passed
all 43 times. Twelve busy loops on the cluster's four cores made no disk count even as slow. A node that was paused in the middle of a sync for over 70 s was healthy as soon as it woke, and so was a paused gateway.
A node and a gateway with no free block or inode were not called faulty. That an embedded store is untouched was only read: nothing there starts a watchdog.
