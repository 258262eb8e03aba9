# The new ledger, measured against etcd

All of this is from one machine of 32 cores that eight other builds and test suites were sharing, with one disk for everyone. The five members and
their clients had four of those cores. The new build was a development one: its own crates at a low level of optimisation, with assertions.
**So read every figure as an upper bound, and measure again on a quiet machine.** The quietest runs were at a load average of 110 to 215.

## A visit of one row, old and new alternately

Each run started a cluster of five nodes with `skyweave cluster up`, and sent 150 visits one after another. The processor time is that of all five
members, with etcd's fronts and guards. The wait is that of the whole visit, of which the commit is only a part.

| run | 9d90355: ms of processor time a visit | new | 9d90355: median wait in ms | new |
|---|--:|--:|--:|--:|
| 1 | 12.2 | 1.7 | 8.2 | 4.9 |
| 2 | 11.7 | 1.9 | 7.9 | 5.5 |
| 3 | 22.7 | 2.1 | 13.1 | 6.1 |

Idle, the five members took 165 to 280 ms of processor time a second before, and 45 to 60 now. Three earlier pairs, at a load of 260 to 350, gave
82.5 against 16.4, 110.4 against 4.0, and 28.2 against 3.4 ms a visit. Those visits were so slow that idling was much of it.

The old commit's wait was not timed alone. A visit became 2.4 to 7 ms shorter, and the new commit takes 0.9 ms, so the old one took at least three times as long.

## The members alone

These come from `crates/launcher/benches/member_costs.rs`, with TLS and real syncs.

| what | quietest | at a load of 300 to 500 |
|---|---|---|
| a commit of 4 KiB and its read, one at a time | 1.4 ms of processor time; median 0.87 ms, p99 2.0 ms | 1.2, 2.0 and 8.5 ms of processor time; medians of 1.6, 5.0 and 73 ms |
| entries of 200 bytes, from 500 senders on four clients | 49,287 and 45,084 a second | 3,179 a second, and a run that did not end in 50 s |
| the longest gap in writes after the leader is killed, five times | not run | 259 to 309 ms |
| the same after it is paused | not run | 207 to 305 ms |
| the longest gap in other writes beside an entry of 200 MB | 34 ms; the entry took 2.9 s | 387 ms; it took 26 s |
| beside a checkpoint of 200 MB | 26 ms; it took 12 s, for it rests between pieces | stopped after 80 s |
| beside a read of that checkpoint | 15 ms; it took 0.5 s | |
| while those 400 MB were dropped | 209 ms | |

The leader did not change in any of the runs with large values that ended. In the slow runs of small entries, an audit's night shared the four cores and the disk.

## What each change gained

- **No message for a commit alone.** Raft tells every follower of each commit at once, and they answer, which is 8 of a commit's 18 messages.
  A follower now hears of it with the next entries, or from the read index that it asked for. Before, a commit took 3.5 ms of processor time at a load of 220.
  Afterwards it took 2.0 at a load of 510 and 1.2 at 310. The loads differ too much to call that a measurement of the gain.
  The table of visits above is from before this change.
- **Old files are deleted beside the saves, and not among them.** We take the gap of 209 ms to be the deleting of a hundred files, though freeing the memory may be a part of it. Not measured again.
- **Scrubbing reads only what a file holds.** It used to read 4 MiB of zeros every two seconds, on every member. Not measured again.

In a profile of the first build, 12% of a commit was `fdatasync`, 10% was sending, and 35% was the member's own code.
