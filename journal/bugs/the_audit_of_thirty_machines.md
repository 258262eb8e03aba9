# The audit that failed on 30 real machines failed on one that was crowded, and passed on an idle one

**Found by** the audit on 30 real machines, which this entry plays again.

This follows up [`flood_stops_queries_and_healing`](flood_stops_queries_and_healing.md). The audit has not been run on real machines since that fix.

## How it is played

`python -m tests.audit thirty --seed 48 --work /dev/shm --out FOLDER` starts 20 nodes, 5 gateways and 5 members of the ledger in five racks, with TLS. Each is a process with a
network namespace of its own, held to one core. The scripts of the real runs were not kept, so [it follows](../../tests/audit/thirty_machines.py) what [0048](../0048-the-final-audit.md) and
[0053](../0053-millions-of-small-segments.md) record: their settings, two watches at a time for 26 minutes, the benchmark's nights beside them, and 37 faults. The watches and their limits are unchanged.

It differs from the real runs in these ways.

- The journals do not say how long a fault lasted, or how long each watch was. A fault lasts 10 s here.
- Each fault waits for health after the last, for up to 300 s. On the real machines, seven did not.
- A loss of power is a kill behind a cut, so unsynced writes survive it. The disks were in memory, so syncs cost nothing.

## What happened

It was first played on a build that had the limits on small segments. The machine's 32 cores were shared with other work, at a load average of 90 to 260.

| | on real machines, before the limits | here |
|---|--:|--:|
| calls recorded | 127,069 | 80,340 |
| the most segments | 2,250,000 | 629,000, of which 462,000 scattered |
| the most that were unmerged | | 206,000 |
| a wiped rack and node healed in | 120 s | 59 s |
| the longest wait for health | 315 s | 173 s |
| patient calls that failed | 2, and a stream | **74** |
| the benchmark's visits that failed | none of 8,250 | **162** of 10,250 |
| the benchmark's queries that failed | not recorded | 46 of 2,952 |
| wrong answers, and lost or split batches | none | none |
| incomplete records | 2 of 8 | **4** of 8 |

**So it failed.** All the failed patient calls and visits fell in two spells of one or two minutes, in which the ledger had no steady leader. The first came while a wiped follower was rejoining,
and the second under no fault at all. The incomplete records are of watches whose final readings met those spells. Soon after the first, four members were each measured at 6 to 11% of a core,
with their threads waiting over ten times as long as they ran. Their elections time out after 400 ms. So starvation is the likely cause, but that is not proved: the steward was also
trying to store checkpoints of 17 MB or more, and those may have made it worse. The last two watches, which came after the spells, had no failed patient call.

The run was stopped when its 26 minutes were over, because the machine was running out of memory. By then 35 faults had healed, a rolled-back rack was healing, and the last roll-back had not been played.

## What else it showed

- No batch was refused for its segments. But the watches' dropped catalogs nearly filled the limit of 480,000 scattered ones, and their batches touch up to 2,900 small cells.
  A faster machine would have refused them. [That rule has been changed](scattered_batches_fill_memory.md), so such a load can now leave up to 3,000,000. How fast so many heal is not known.
- Two watches overlapped, and cancelled each other's queries, for they have the same users. That gave 24 reports of `private`, and each query's id is among the other watch's own cancels.
  A watch now waits for the last one's load to end.

## What has been found since

A ledger that was only slow could be [buried in copies of its requests](copies_of_requests_bury_a_slow_ledger.md). That would turn starved members into just such spells, and it has been fixed.
The audit's own code was read again too, and nothing was found in it that would fail a sound cluster.

## The second play, which passed

It was played once more, with the same seed, load, faults and limits, on a build of `717706a` and a machine that ran nothing else.

| | |
|---|--:|
| faults, each followed by health | 37 of 37 |
| calls recorded, in eight complete records | 167,111 |
| violations, and failed calls among the 71,299 patient ones | none |
| the benchmark's visits that failed or were wrong | none of 10,250 |
| the most segments, and the most that were unmerged | 1,589,000 and 207,000 |
| a wiped rack and node healed in | 20 s |
| the longest wait for health, after the last roll-back of a rack and a node | 165 s |
| the most memory of a process, without mapped files | 2,066 MiB |

The machine's 125 GiB were nearly used up by the disks in memory. So the copies for rolling back were deleted by hand, once the last roll-back had been made.
Both the build and the crowding differed from the first play, so this does not say which of them made the difference.

## What is left

To play it on real machines.

## Two other nights, which failed too

Two nights of a separately written audit were each played once on the same build, with seed 7, at a load average of 200 to 350. All their processes shared one scheduling group. Neither had a wrong answer.

- Under a flood, 32 patient calls failed, some under no fault, and a rolled-back rack and machine were not healthy 151 s later, until the load ended. The cause was not looked for.
- With slow machines, eight patient saves failed. All seven that were read had been told that their name had been dropped meanwhile, and to ask again. One version could not be traced to its call.

Both were played again, unchanged but for their seeds, on eight cores of a less crowded machine. They are nights 701 and 702 of [the list](../0116-the-nights-before-9d90355.md#the-nights).
Under the flood, no patient call failed but one save that a drop ended, and health came within 9 s. So starvation is the likely cause of the first failure.
The slow machines showed [a real bug](parts_wait_for_a_gateway_that_hardly_runs.md), and that night held once it had been mended.
