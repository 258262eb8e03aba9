# Garbage waits for a lull

## The problem

[Paced sweeps](0049-three-causes-of-a-stall.md) still hurt a crowded night. I played three rounds at `45e1f17`, and read the disk's counters twice a second.
The ratios were 1.10, 1.17 and **2.18**. The third night's five slowest visits all fell in its last four seconds, which were the only ones with
discards to speak of: 45 to 254 MB/s. A write then took 1.4 to 4.7 ms, and not 0.4. By its age, the garbage was that of the quiet night before.

## The options

- **Pace by bytes.** At 10 MB/s a node, sixteen would still free 160 MB/s, which is within the range that did harm. Not built.
- **Write over garbage in place of deleting it.** A reader may still have the old file mapped. Not built.
- **Wait.** While visits come, a sweep ends once it has freed 2 MiB, unless the disk is half full or the last four ended so too. Chosen.

That helps a night of up to about two minutes. With no lull at all it only gathers five sweeps' work into one.

## Where it stands

| `91b30ee`, three runs on a new machine | quiet p99, ms | crowded p99, ms | ratio | slowest small query, s |
|---|---|---|--:|--:|
| first | 101, 106, 96 | 255, 129, 163 | **2.06** | 1.83 |
| second | 91, 131, 104 | 128, 142, 159 | 1.42 | 1.74 |
| third | 112, 135, 111 | 186, 182, 193 | 1.50 | 1.37 |

Every answer was right. **Two runs of three meet the aim, one of them just.** The first three rounds of earlier runs had 1.48 to 1.96 each.
But old and new were not timed in turn, and other changes came with this one, so the gain is not proven.

A run on the machine that I work on was far worse: 1,294, 910 and 119 ms, against about 85. Its first stall had no discard at all, and its second began
three seconds before any. They look like [the disk's own slow stretches](0049-three-causes-of-a-stall.md), which keeping garbage may bring on sooner.

What is left is spread over every phase of the largest visits. Writing less is the remedy that has not been tried: merges write more than the visits do.
