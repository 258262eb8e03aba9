# What a commit costs, and two savings that were not taken

**The question.** A commit may cost 3 ms of processor time in all five members. Yet a night of 28 visits a second showed 5 ms for each visit in the ledger.

These runs of `crates/launcher/benches/member_costs.rs` had TLS and real syncs, on ten cores of a machine whose load average was 20 to 80.

| | measured |
|---|---|
| a commit of 4 KiB and its read, one after another, as the aim was set | 1.4 and 2.1 ms of processor time; a median wait of 1.1 ms |
| an idle second | 71, 52 and 49 ms of processor time |
| a commit at 28 a second, with that idling | 6.1, 4.1 and 3.9 ms |
| the same, less the idling | **3.5**, 2.3 and 2.1 ms |
| entries of 200 bytes, five runs | 29,700 to 60,300 a second |
| the gap in writes after the leader is killed, nine times | 242 to 306 ms |
| the same after it is paused, ten times | 207 to 225 ms |

So about 2 of those 5 ms are heartbeats and timers, which run with no visits too. At that rate a commit also costs more than in a quick series, since every thread has gone to sleep.
In a whole cluster at a load average of 167, a visit cost the members 8.2 ms, of which 3.1 were idling. The kernel had 58% of that profile, with 18% in switching threads, and no function of ours had 1%.

The benchmark had a flaw. Its first kill could come before any write, and so showed a gap of 9 ms, which is left out above. It now waits for writes first.

## Half as many heartbeats

With one in four ticks, an idle second cost 38 and 41 ms against 52 and 49. A commit at 28 a second cost 3.9 and 3.6 ms against 4.1 and 3.9.
But a leader would then have two heartbeats in which to hear from a quorum, and not four, and [starved members already lose their leader](0151-the-members-tests-under-load.md). That slack is worth more than 0.3 ms.

## One round at a time

On 100 small machines the leader was 83% busy under a camera's batches. It sends each proposal to the followers at once. On the branch `ledger-rounds`, small proposals wait for the round that is under way, and share the next.

| three alternate runs | as it is | one round at a time |
|---|---|---|
| 40 gateways, 2,000 commits a second: ms of processor time for each | 1.24, 0.73, 0.85 | 1.01, 0.53, 0.86 |
| their median wait, ms | 2.0, 3.1, 2.3 | 2.1, 4.3, 2.4 |
| their p99, ms | 57, 147, 84 | 61, 747, 120 |
| 500 senders: thousands of entries a second | 60, 33, 30 | 53, 35, 33 |

It saves about 15% of the processor time, and every wait was longer. So it was not taken, nor simulated. It may pay where a packet is dearer than on loopback.

Keeping gateways from following the leader was considered, and not built. The reply to a proposal already brings back the entries that its gateway lacks,
so a gateway that writes often gets the log from the leader whichever member it follows.
