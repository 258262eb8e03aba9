# Where a visit's time goes in a thin sky

## The problem

In `bench/visit_cost.py`, a visit of 40,000 rows should take 40 ms of processor time, and one of 100 rows 8 ms. **Both are still missed, and neither became cheaper.**
That sky has three thousandths of the full density, so [narrow strips](0430-narrow-strips.md) do not help it. All the figures here are from ten cores of a busy machine.

| seeds 431, 432 and 433, in turn | `449607d` | `e6aac4f` |
|---|---|---|
| 40,000 rows, ms | 67, 73, 72 | not recorded, 80, 75 |
| of that, in nodes | 41, 46, 45 | not recorded, 52, 47 |
| 100 rows | 31, 29, 30 | 33, 35, 30 |
| of that, in nodes | 15, 15, 15 | 18, 20, 16 |

Our filter on the output cut off one line. The newer build's nodes were dearer in each of those pairs, so we profiled one more pair, in the other order.
Nodes then took 56.8 ms for a large visit in the older build and 57.3 in the newer. Two nights of small visits took 20.5 and 20.4, against 22.0 and 17.9.
The strips' checksums explain about 1%. We cannot tell the rest of the difference from noise.

## A large visit, in the nodes

| work | share |
|---|--:|
| writing and syncing files, for visits and merges | 28% |
| matching | 11% |
| merging and compressing | 10% |
| decoding what was received | 9% |
| reading and writing sockets, with TLS | 11% |
| keys and audits | 5% |

Page faults are a tenth of the whole, and are spread over those. With the allocator's delay for returning freed memory raised from 1 s to 30 s, they were 5%, in one profile.
We left the delay alone. Servers would hold more memory, and page faults hardly show in the profile of real machines.

Finding each pair's row, to abridge a receipt, took about 2%. We made that search compare 16 ids at once, and still saw 1.3% in the bulge afterwards, so its gain is not shown.

## A small visit

| ms in the time of one visit | nodes | gateways | ledger |
|---|--:|--:|--:|
| small visits, straight after the large ones | 22.0 | 7.3 | 5.9 |
| the next night of small visits | 17.9 | 7.0 | 5.9 |
| no visits, in the next few seconds | 8.9 | 2.5 | 2.5 |
| no visits, after that | 1.4 | 2.2 | 2.4 |

**Twenty idle servers take 6 of the 8 ms.** In a profile of the first such night, 38% of the nodes' time was on their threads of low priority, mostly merging the large visits.
In the second night, a third went on making and syncing files, and 5% on matching.

The next thing to build is a log to which a node appends, in place of a file for each staging. Even with it, the target needs quieter idle servers too.
