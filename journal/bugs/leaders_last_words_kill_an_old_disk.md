# A member with an old disk could die of a message from a leader that had already stepped down

**Found by** repeated runs of the tests.

There is no script for this. It is in `5aa71dc` too, by reading.

**How it showed.** `an_old_disk_can_complete_the_quorum_that_a_leader_has_just_lost`, in `crates/launcher/tests/ledger_members`, failed three times in about fifty runs on a busy machine.
Each time the member that had been rolled back ended with etcd's `tocommit(153) is out of range [lastIndex(113)]`, and the ledger stayed without a quorum, waiting for that member to be started again. Nothing was lost.

**Cause.** A leader remembers how far each member's log went, and etcd dies if a heartbeat says that it has more than it has. So a member that is about to start from its disk first waits until nobody leads.
In these runs it found no leader, started, and was sent such a heartbeat about 0.4 s later. The likely reason is that etcd queues its messages to a member that is down, and goes on sending them after it has stepped down.
Each try now takes handshakes with two fronts, so on a busy machine that queue is long. The queue itself was not seen.

**Fix.** A member whose log ends before what a running member knows to be committed also waits until there has been no leader for three seconds (`crates/launcher/src/ledger_member/catch_up.rs`).
Meanwhile it holds its port and turns those messages away. A member that is not behind cannot be harmed by them, and starts as soon as it did.

**Test.** That test is unchanged. With the fix it passed 105 times in 105, on a machine that was about as busy. The rule itself has a test in `catch_up.rs`.

**Cost.** When a quorum can only be completed by an old disk, it returns three seconds later. This is a wait and not a proof: a message that is delayed for longer would still end the member, which must then be started again.

**Independent check.** The test passed 15 times of 15, three at once on four cores. That proves little of so rare a failure, and the rest was by reading.
The change can only delay a start, so it can lose no write. A member looks for a leader only while it is about to start. So if one comes and goes while it waits for something else, the three seconds are not counted afresh.
