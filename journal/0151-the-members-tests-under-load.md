# The members' tests on a crowded machine

Two tests of the members on etcd had failed by chance, so the new members' tests were run again and again, on a machine that eight builds were sharing.

| run | result |
|---|---|
| four at a time, at a load average above 2,000 | Two failed in an append. Their messages were not kept, so **the cause is not known**. An append gives up after five seconds |
| all at once on two cores, at a load of about 500 | Three failed, all in the first half minute |

We first saw two causes of those three. The first of them turned out not to be the whole story.

- **A start wrote too much.** Each member filled 8 MiB with zeros and synced them, which is 2.4 GB for 300 members on one disk. Their logs show six seconds for one file and one label,
  and two tests had calls that waited longer than five. A process now begins with a file of 128 KiB, and doubles the size of each up to 4 MiB. A start writes 384 KiB.
- **One test asked once who led,** and took "nobody" for a failure. A leader with a slow disk hands over, so that answer is right for a moment. It now waits for a leader, as the others do.

Three more races were found by reading. The harness deleted a folder file by file under a running member, and now renames it first. A sixth machine took a port from the kernel
that could be that of a member which was down. And a test paused two members while a third might still have been returning.

`a_read_only_disk_neither_blocks_a_cold_start_nor_asks_for_copies` is one of the two that failed on etcd, for a reason that nobody found. We see no race of its own in it now. The member
tries its disk before it answers anyone, so it is never taken for writable, and the two newer disks are never spoiled.

## After those changes

| run | result |
|---|---|
| four at a time | All 58 passed |
| eight at a time | One failed, because its paused members woke. That was in the second in which the shell that had started the run ended, when the kernel wakes a group of stopped processes |
| all at once on two cores, twice | Both tests of `leaders.rs` failed both times |
| 32 at a time on four cores, twice, beside an audit's night | Four failed, and then none |

**Open: starved members lose their leader.** In each of those failures a call waited five seconds, and some say "it knows of no leader" or "the leader has changed". Nothing was lost.
A leader steps down after 160 ms without a quorum. Members slow their elections when their calls to each other are slow, but each new measurement replaces the last, so one quick one undoes that.

## Remembering a slow spell

A member now keeps its slower pace, at most five times the usual, and gives it up one step at each look while there is a leader. It also slows down when its own tick comes late.
With all 58 tests at once on two cores, one run then passed, and in the other both tests of `leaders.rs` failed with "none answered". Before, they had failed in three runs of three.
So this helps, on little evidence, and 290 members on two cores can still keep a call waiting for five seconds. Its price is a slower change of leader for about two seconds after a member was starved.
