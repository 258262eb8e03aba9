# The camera stalls at a dense field whose reference rows are on other nodes

## The problem

[Over four minutes](0292-the-loads-on-a-quiet-machine.md), a few of the camera's visits wait for seconds. Runs with such stalls fetched 1,305 to 2,022 rows
for each batch, and a run without them fetched 23. We suspected excerpts of log segments, merges, deletions and the disk.

## What we saw

We played `skyweave bench camera --local-nodes 10 --ids-only --seconds 50 --batches-per-second 800 --seed 302` with a release build of `9183c3c`.
It had 14 cores of a busy machine, so its waits are exaggerated. The data was in memory, so the stall does not need a disk.

| | rows fetched for a batch | nodes' ms for a batch | longest match, ms | log segments |
|---|--:|--:|--:|--:|
| eight periods of 4 s before visit 151 | 11 to 115 | 2.1 to 4.5 | 26 to 76 | 82 to 208 |
| the next two periods | 11,390 and 14,447 | 18.6 and 12.1 | 4,021 and 5,169 | 118 and 216 |

Visit 151 is to a field in the galactic plane. Its batches were stored and committed in under 200 ms, and most of their matches took 2 to 5 s.
Nodes fetched about 70 million rows in 11 s. Senders then repeated their late batches at other gateways, and the visits behind them waited for up to 14 s.

To tell log segments from reference rows, we played that seed with one row in a batch (`--detection-scale 0.002 --columns 12 --batches-per-second 2400 --seconds 16`).
Nodes fetched one row for a batch at first, and then 9.6 million in all, although the whole night had only a few thousand detections. **So those are reference rows.**

The rest comes from reading the code, for we did not record which segments were fetched.

1. A dense field is loaded in several batches. A later one splits cells, and [gives their parts other nodes](../crates/ledger/src/placement.rs) if it brings them over four times what they had.
   The earlier batch's large segments stay where they were.
2. The steward divides such segments, but it gives way to visits, and the benchmark plays as soon as it has loaded. The log shows about seven divisions every 6 s,
   and they were still going on after the night. Merges also come before divisions.
3. Until then, each node that answers for a part fetches the whole of the large segment, once for each set of columns.
4. A node keeps up to 1 GiB of fetched segments. But the cache library divides that among four shards for each core, which leaves 8 MiB in a shard on 32 cores.
   A larger segment is never kept, so each request fetches it again. The cache of excerpts has the same fault, with 512 KiB in a shard.

## What we tried

**The stall is not cured.** We gave both caches one shard (branch `fetch-cache-trial`), and played the first command with `--columns 12`, once on each build.
They also differ by a few unrelated commits. No call failed, and every answer was right.

| | rows fetched for a batch | a visit's p50, p99, max in ms |
|---|--:|--:|
| many shards | 256 | 97, 1,752, 1,911 |
| one shard | 564 | 66, 2,804, 2,965 |

That shows no gain, so we left the change out. The load's batches race, so each run probably leaves other segments astray. A fair comparison needs one loaded cluster for both builds,
and 32 cores, where the shards are half as large as here. The cure is more likely among these.

| not built | what it would do |
|---|---|
| send a match with an undivided segment to that segment's own nodes | no reference rows would move. The answers would have to meet, as those of a wide match do |
| fetch only the child's range of an undivided segment | each row would go to at most three nodes, and a request would wait only for its own rows |
| divide before merging, where a segment's children have other nodes | the stall would be possible for less long after a load |

## What we guessed wrong

We first blamed the excerpts of log segments, because the counter of fetched rows includes both kinds. They do grow in a backlog: a run on starved cores,
without queries, fetched 650 to 960 rows for each batch throughout. But the number of log segments was ordinary when this stall began.

We then expected the cache to explain most of the fetching. The run with one shard still fetched 23 million rows, and stalled at the same visit.
