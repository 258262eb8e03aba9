# A flood fills the gateway's core, not its queues

## The problem

On 40 one-core machines, [a crowded night](0045-the-crowded-nights-stalls.md) doubled the visits' p99, and small queries took up to
11 s. I blamed the gateways' links. A small query's pieces share a connection with the flood's, and megabytes wait in its buffers.

All figures are from 30 nodes, 5 gateways and 5 members of the ledger, on a patch of 0.7 degrees at the bulge's density, with ten visits
and ten queries a second. The flood and the join now came from a machine of their own, and no longer from the visits' sender.

## What was tried

Commit `9acbc8e` has three changes to the links between servers, and the next commit removes them.

- Small queries get connections of their own.
- The other low connections get socket buffers of 128 KiB, so that little can queue ahead of anything.
- Those connections take turns, and together move 256 KiB each time round the gateway's tasks.

Each row is a new cluster and two crowded nights, which were not checked.

| gateways of one core | visits' p99, ms | slowest small query, s | a cone's median, s |
|---|---|---|---|
| as it is | 263, 295 | 11.2, 11.5 | 1.4, 1.9 |
| all three changes | 297, 310 | 12.9, 9.5 | 1.5, 1.4 |
| never giving memory back | 264, 319 | 10.4, 6.6 | 1.3, 1.0 |
| both | 300, 491 | 5.6, 7.7 | 1.2, 1.1 |

**The links were not the cause.** A profile showed a gateway with no idle time, sending only 7.5 MB/s. The tunnel took over a quarter of its
samples and the visits a fifth. The low threads had half, and two fifths of that went on clearing fresh pages. Keeping memory helps a little,
does not reach the aim, and [doubled a gateway's peak](0036-small-queries-first.md) when it was last tried.

## With gateways of four cores

Each row is a new cluster, a quiet night and then a crowded one. The first three were checked in full, and nothing was wrong.

| | quiet p99, ms | crowded p99, ms | ratio | slowest small query, s |
|---|--:|--:|--:|--:|
| as it is | 196 | 247 | **1.26** | **1.25** |
| | 208 | 214 | **1.03** | **1.15** |
| | 219 | 230 | **1.05** | **1.24** |
| all three changes | 218 | 221 | 1.01 | 1.07 |

A gateway then used 1.2 to 1.9 cores, and the flood got 58 to 77 answers in place of 0 to 21. The changes to the links are within the
noise here too, so they went. [The sizing guide](../docs/operating/operations.md#sizing) now asks for four cores where there may be a flood.

The quiet night is the first on its cluster's links, which flatters the ratio. On other machines, quiet nights that were not first had
120 to 143 ms, and against those it would be 1.5 to 2. The medians went from 85 to 89 ms to 112 to 122, or 1.3 to 1.4 times. All the rows play the same two nights.

## What would help one core

A quarter of the flood is uploads of 1.3 million rows, which the gateway receives, sorts and cuts. One that is refused has already
sent up to 8 MiB. Senders could sort their uploads and deliver them to the nodes, as they do visits, and wait to be admitted before they
send. Neither is built.

## Wrong guesses

- That queues on the links delayed small queries.
- That one cluster could serve for all variants in turn. Over five crowded nights, with restarts and no rest, a field's median went from 7 s
  to 19 s with no change at all, and I first blamed the turns. The patch had some 440 cells by then, every visit leaves a segment in each, and merging probably fell behind.
