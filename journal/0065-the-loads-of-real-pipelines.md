# The loads of real pipelines, and what 9d90355 does under them

## The problem

The night's benchmark sends each visit as one narrow table, and asks for ids. No observatory does that. Rubin's camera sends 189 batches at once, of about 50 rows and 110 columns.
A broker matches each alert with 22 catalogs, and a deep field wants the light curve of everything that it has seen before. The write path is about to be rebuilt for these loads,
so we needed them as benchmarks first, with every answer checked, and with a record of the old design under them.

## Choices

**The sky is loaded only under the fields.** A whole sky at full density does not fit on one machine, and a thin one hides what dense cells cost. The fields are placed so that they share no sky.
That also lets each be checked alone against the reference, with no sweep over the sphere. The cost is that a field match covers 10 square degrees, and not the 78 of the other night.

**Every column but the position is a function of its row's id.** The alternative was to keep the tables and join each answer with them, which is 7 GB for four minutes of a camera.
With a function, an answer's columns are checked as soon as its wait has ended, and only a digest of its pairs is kept. The values are random, so these loads say nothing about compression.

**What a receipt cannot hold is read by a second call.** Columns, the nearest three and a filter are asked for by a match of the stored batch, within the same wait. So the load is the same
before and after receipts can hold them, and only `pipeline/calls.rs` changes then.

**Senders use their threads again.** The old loop started a thread for each call. At 1,200 a second that would time the allocator's clearing of huge pages for new threads, which a detector's process does not pay for each batch.
The night uses the same loop, so a comparison of nights must start from commit 3bdc5fa, which has this loop and the servers of 9d90355. Otherwise a gain of the benchmark would pass for one of the engine.

## The record

This is commit 3bdc5fa on a quiet machine of 32 cores (AMD EPYC), with ten local nodes and TLS. Each load ran three times, on seeds 1 to 3, for 10 or 12 s from a cold start, with `--timeout 15`.
No answer or stored column was wrong in any run. Costs are for each batch that was answered.

| load | p99 in ms, by seed | answered a second | ms in nodes, gateways, ledger | calls to nodes; syncs on nodes |
|---|--:|--:|--:|--:|
| camera at 300 a second, ids only, no readers | 1,189, 384, 414 | 302 | 14 to 18, 7 to 8, 7 to 8 | 6.5; 6.4 |
| camera at 1,200 a second, the same | 46, 34 and 32 visits of 64 failed | 498, 554, 567 | 21 to 27, 11, 7 | 6.7; 6.6 |
| camera at 150 a second, full answers and all readers | 839, 795, 747 | 151 | 23 to 24, 16, 17 | 8.7; 6.5 |
| broker, full answers | 78, 72, 60 | 20 | 68 to 104, 65 to 73, 85 to 89 | 41 to 66; 10 to 14 |
| broker, ids only | 64, 50, 56 | 20 | 40 to 57, 25 to 30, 47 | 39 to 60; 9 to 12 |
| deep field, full answers | 6,235, 5,864, 1,960 | 0.5 | 28,000 to 52,000, 660 to 1,230, 870 to 2,260 | 240 to 534; 43 to 1,145 |

- A camera's batch costs 29 to 46 ms, where the target is 4. Each has six syncs and six calls to nodes of its own.
- Under overload the gateways get 14 to 19 calls for each batch that they answer, for senders are refused and try again at once. The cost of a batch in the nodes rises by half too.
- The deep field's first two runs began while its 2,300 earlier visits were still being merged, as their syncs show. The third had almost no merging, and still took 28 s of processor time for a visit.
  So the cost is in the reading itself.

## What we guessed wrong

We expected the broker to fail, for an earlier trial by hand had a p99 of 2.2 s at a sixth of its load. It passes here, but these runs prove little. Ten seconds cover only the first four fields,
which are all far from the galactic plane, and its two catalogs at 300" have a 121st of the optical density. The fifth field is the first in the plane, so judge the broker only on runs of a minute or more.

## Not built yet

- The check needs every sender's answers in one process, so these loads cannot be shared among several machines of senders.
- No load asks for object ids, and there is none for a catalog's age.
