# A flush that does its work once

## The problem

[The last design](0220-nodes-flush-and-fetch-excerpts.md) flushed a 48th of the sky every few seconds. Every replica of every cell fetched excerpts of every log segment, and sorted and compressed the same rows.
A flush that had taken 3 s was begun again at a higher priority, and a slow replica got a stand-in that did it all once more. Flushing and merging were 0.74 of the nodes' 1.69 ms for a camera's batch,
and their bytes rose from 90 to 161 kB under overload. Log segments were also about to [leave their cells' nodes](0842-log-segments-lie-on-teams.md), after which each row would have crossed the network three times.

## Who does the work

| option | bytes on the wire for a batch of 22 kB, by arithmetic | why, or why not |
|---|--:|---|
| each replica, as before | 66 | three times the work, and a link from every cell's node to every holder |
| one replica for each cell, from excerpts | 52 | not built. A log segment in a dense field is still read by about ten nodes, each for 110 columns |
| the holders, each for its own patch | 45 | not built. A cell would get up to 18 segments from a field, and merging them costs what was saved |
| the gateway | 67 | not built. Gateways are what fills on real machines |
| **one holder, from whole log segments** | about 60 | each log segment is read once, and a cell gets one segment |

The maker keeps its result in memory, as *images*: the bytes that a pack will have, with a checksum. Storing is then only copying, so a stand-in costs a copy and nothing is made again.
The gateway brings a node its images if they are under 64 KiB, or if that node cannot reach the maker. So a flush of a few rows opens no link between pods.

## One bad node must not spoil three copies

Three replicas used to check each other. Now another holder of each log segment hashes the rows that each cell must get, from its own copy, and those sums must equal what the maker finds when it decodes its own images.
The maker also checks their order, and makes their indexes again. The index of a column that has nulls is taken on trust, for what lay under a null is not stored.
After a failure the nodes get other parts. A test gives each holder in turn one wrong value that passes its checksum, and the right rows are stored every time.

We thought of a hash in the ledger, made when the log segment is. But a flush drops void rows and rewrites two columns, and the hashing would have been on a visit's path.

## When

A district is flushed 1.7 s after its last log segment, or at 128 of them or 48 MiB, or after 20 s. That was 30 s at first, but a steady trickle then took over 90 s to reach its first merge, and a test of back-ups failed. The districts of one cell go together. Small ones wait 10 s and share a flush with all others in their pod.
The catalog's backlog is one number, which admission already reads: at a quarter of the limit the largest piles stop waiting, at three eighths flushes stop giving way, and at a half senders are slowed. The limit now grows with the pods.

A slow flush keeps going, and only its later steps get the higher priority. Every gateway picks the same maker, which refuses log segments that it is flushing already. So a gateway that takes over from one that is merely slow makes no work.

## What it gained

Each pair ran at the same time on the same four cores of a very busy machine, with ten nodes, a build that was only partly optimised, and every answer checked. Both builds match the tail on the gateway, and the new one has the teams too.
Each ran once, and such times differ by a fifth from run to run, so trust the counts. All figures are for one batch.

| before, after | calls to flush and merge | excerpt and log fetches | kB written | kB through nodes, in and out | nodes' ms | gateways' ms |
|---|---|---|---|---|---|---|
| lone visits of 100 rows, 28 a second | 0.68, **0.12** | 0.55, **0.03** | 59, 59 | 32, 45 | 9.9, 9.8 | 11.0, 13.1 |
| the camera at 75 a second | 0.11, 0.16 | 0.16, 0.16 | 207, 189 | 98, **156** | 7.0, 6.8 | 8.1, 8.8 |
| the camera, overloaded | 0.25, 0.22 | 0.33, 0.23 | 256, 235 | 131, **185** | 7.7, 6.9 | 7.3, 8.8 |
| an array of 200, overloaded | 0.87, **0.15** | 1.11, **0.10** | 57, 52 | 26, 38 | 6.2, **4.3** | 5.4, 5.8 |

One pair that ran in turn, with a healthy camera at 150 a second, gave the nodes 4.2 and 3.2 ms, but the gateways' time fell by nearly as much, so that is mostly noise.

## What we guessed wrong, and what is left

- **The camera gained little processor time.** Before the teams, the nodes' low threads spent 14% less. With 110 columns, most of a flush is allocating and copying for each column of each log segment, which the check does a second time. Compression was the smaller part.
- **It costs network.** About 28 kB more cross the wire for each of a camera's batches, for on ten nodes the old flush found many rows on its own disk. On machines that pay for bytes with their only core, that is the price of spreading a visit. It has not been measured there.
- **The gateways spent 8 to 21% more** in every pair that ran together. The tail is about twice as long, and they match against it. `ENOUGH_SEGMENTS` and `flush_after` are what to turn.
- **Merges are still about as large as flushes** on these loads. A field is several flushes of 48 MiB over a dozen cells, so each cell still gets four segments of a few megabytes.
- The first build sent images as rows, and narrowing those compressed bytes was a tenth of the low threads' samples. They now travel in the note.
- **A node's memory still grows.** Over 25 minutes of a camera at 100 a second on five nodes, the largest node went from 115 to 184 MiB, with every answer right. That is the 3 MiB a minute of [0682](0682-overload-on-one-machine.md), so neither the old flush nor the excerpts for receipts caused it.
  The directories of open packs remain the suspect: they take 28 kB for each segment of 110 columns, and are kept up to 512 MiB however long they have been unused. We did not profile a node.
