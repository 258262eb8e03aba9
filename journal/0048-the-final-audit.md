# The final audit

It was of commit `21dc8f1`, from the documents alone. [The guarantees](../docs/concepts/guarantees.md#how-it-is-checked) have the counts for each promise.

## What the audit lacked

- No one command played every night, and nothing counted the splits and merges that faults had met.
- Direct visits had never met SQL, real machines under a record, or a wipe of a lone gateway or follower.
- A drop that told no version made the direct audit blame the next life of that name. The name is now given up.
- One refused drop excused every later `NotFound` for that catalog. The web audit excused any failure of a call that had been
  held up for 4.7 s. Both excuses are now narrower.

## One machine

`make audit`'s 24 nights, with seed 48, took 12 min 42 s on 32 cores: 145,662 calls, 202 faults and no violation.

## Real machines

Thirty one-core machines in five racks held 20 nodes, 5 gateways and 5 members of the ledger, with TLS and tokens, `--repair-after 8`
and `--collect-after 10`. One more, of 8 cores, ran two watches at a time, of small and of direct visits. Beside them `bench night`
sent 250 visits of 4,000 rows every 38 s to a sky of 11 million rows. It all took 33 core-hours.

**The first cluster** had `--rows-per-cell 20000`. No patient call failed during its 25 kills, pauses, cuts and losses of power. But the direct
visits fall on three small patches, which were cut into some 1,900 cells, and segments grew by about 1,300 a second. While repair ran,
the steward merged under 200 times in a round of 12 s. `health` took 0.1 s at 3,000 segments, and about 5 s at 400,000.

Then, with the cluster healthy and over 450,000 segments, a rack and a node were wiped.

| | |
|---|---|
| healthy again | after 636 s, which was 195 s after the load had stopped, with 891,000 segments |
| patient calls that timed out at 60 s | 111: queries, statements, saves and `receipt()` |
| answers marked as partial | 13 |
| segments that `health` called unreachable | 80,820, for over four minutes. None was lost |
| the benchmark's visits | none of 6,500 failed, but a night's p99 reached 9.8 s |
| the benchmark's queries | 26 of 1,872 failed, and so did one reading after a night |

The two fullest nodes, which had not been struck, stopped saying what their disks held. One had 64 `background` threads that were all
runnable, and 2.4 GB of memory. A profile showed them in `statx` and in our own code. The watches were asking for `health` about
three times a second, where [Operations](../docs/operating/operations.md#alarms) says once a minute. My guess is that each asking began a look
at every segment, and that those piled up. That is not all of it: calls began to time out at the wipe itself, and repair alone
[starves a core's queries](../docs/operating/sharing.md#visits-come-first). I did not separate the two.

**The second cluster** took the other 21 faults, with `--rows-per-cell 100000`, and had up to 216,000 segments. It is an easier case,
and clears the first of nothing. Six wipes and six roll-backs each healed within 16 s. Then came one-way cuts, the death of 12 nodes,
and a loss of all power. It was healthy 40 s after that came back. None of the benchmark's 4,500 visits failed, 3 of its 1,296 queries did,
and no answer was wrong.

The steward announced 575,000 and 34,000 segments for repair during the two clusters' faults, and 1.7 million on one machine. A segment
that waits is announced in each round, so those show only that repairs ran.

## Two alarms that were probably false

- One watch of the first cluster reported 2,626 wrong answers. Its lookups at dawn had timed out, so it never learnt of 29 batches that
  had been in doubt and had committed. I looked those up afterwards. In the three plain searches whose evidence was kept, the extra rows
  were exactly as many as one of those batches had. The record was not kept, so the rest could not be checked again, and its calls are left out
  of the counts. Of the 222 reports that survive, all are of catalogs that held such a batch. The other 2,404 cannot be checked.
  Keys in doubt are now looked up first, which makes this rarer and does not rule it out.
- One watch of the second reported 10 refusals. It was still reading at dawn when I killed 12 nodes for the next watch, and all ten
  fell in those 14 s.

## Wrong guesses

I chose the small cells to make sure of splits, and did not foresee the segments. I also expected a dawn to take a minute. It took four.

## The failed run, repeated on `0eb1081`

It was run once, for 19 core-hours, with the first cluster's settings and load: 48,382 calls, 7 kills, 7 pauses, 6 cuts, 5 losses of power,
a roll-back of a node, and then the same wipe from a healthy cluster. **It failed again, in another place.**

| | |
|---|---|
| healthy again | not after 679 s, when time ran out. Endangered segments stood at 490,651 for about 400 s, and then fell to 67,562 |
| patient calls that failed | 187, of which 25 were ingests. Three timed out before the wipe. `bench night` ended with a timeout |
| partial answers, unreachable segments, silent nodes | none seen |
| the fullest node | a load of 7 at most, and one `background` thread |
| the gateways | loads of 18 to 30. One had 23 runnable `background` threads. The steward changed 15 times |

So the pile-up on the nodes is gone. The gateways calmed, and repair began, only once the watches' load had ended and `health` was
asked less often. I did not separate the two.

It differed from the first run in these ways:

- The wipe came at 840,000 segments. I waited 200 s for the first two watches to finish reading, and then struck while they still read, as the first run had.
- The watches' load went on for about 250 s after the wipe, not 450. A loop made the third asking for `health` in each second, and waited 30 s, not 10.
- The roll-back is new. The watches' seeds and the victims of cuts had not been recorded, so I chose them: the seeds were 48 and 49.
- No final reading was completed. The last two watches' records were copied from their memory and checked, but for one's `matches`.

53 mismatches with the reference are not settled. 51 are from a watch that never began its final reading. The other late watch had 22
at that stage, and none once it had begun to read. One is a query at a version just before a drop that told no version, and one is a table
whose save was in doubt. All look like the checker's ignorance, but I did not prove it.

A second look proved that of 6. The other 47 fit it: they follow three retractions that ended in doubt and seem to have committed, and four
whole catalogs were short by exactly those batches' rows.

## What was changed, and what should be

Nodes now [take stock once](../crates/node/src/stocktaking.rs) for all who ask, and rest after it. The local nights passed again
with seed 49 on `23d267e`, and with seed 50 on `0eb1081`.

I left the gateways' side of `health` unbounded, guessing that the nodes were the only place where it piled up. That was wrong. Callers should
share one assessment there too. The deeper fault is that nothing slows the making of segments when merging falls behind, and that the steward
does not merge while repair is urgent. [What came of that](0053-millions-of-small-segments.md).

## Not shown

On real machines no disk was full, slow or damaged, and no clock jumped.
