# Sharing a query's cells among their replicas

## The problem

A query sent one request for each cell, in order of key, to whichever replica had fewest of that gateway's
calls. That has two faults on the whole sky. The full-size tiling has some 50,000 cells, most of them
nearly empty, and a one-core gateway would spend longer making requests than the nodes answering them.
Saving makes it three requests and three files for each. And a dense cell was one request, however much of
the whole it was.

## What was built

Each cell gets a guessed cost, in rows swept: checksums, the sweep, and the pairs that a counterpart and
chance would give. A cell that is much of the whole is divided into its children, which copies nothing, for
a child's rows are a range of its parent's segments. The portions are dealt to their replicas, dearest
first. Requests of up to some tens of milliseconds then go to the node with fewest under way, and a node
that runs out takes from the one furthest behind.

No other node has all of a request's cells. So when one fails, it becomes an empty piece with every unit
left over, and those go their own ways as before. Failover needed no new rule.

## Figures

`python -m bench.join --scale 0.05`: 135 million rows on a sky that ranges over 1,000 to 1, and 20 nodes,
each held to one core. That is as many rows for each node as at full size. A node's time is its process's
CPU time. Each range is six runs, on three seeds, on a machine that did nothing else. The old and the new
dispatcher took turns.

| | pairs | tiling | seconds | busiest node over the mean |
|---|--:|---|--:|--:|
| count at 1", one cell a request (`471472f`) | 25M | adaptive | 0.24 to 0.27 | 1.07 to 1.16 |
| count at 1" | | adaptive | 0.20 to 0.27 | **1.03 to 1.09** |
| | | fixed, order 3 | 0.37 to 0.52 | 1.39 to 1.50 |
| save at 1" | | adaptive | 1.08 to 1.57 | **1.04 to 1.09** |
| | | fixed, order 3 | 1.14 to 1.40 | 1.14 to 1.44 |
| count at 5", one cell a request | 36M | adaptive | 0.38 to 0.43 | 1.10 to 1.25 |
| count at 5" | | adaptive | 0.33 to 0.37 | **1.04 to 1.10** |
| | | fixed, order 3 | 0.65 to 0.87 | 1.64 to 2.04 |
| save at 5" | | adaptive | 1.45 to 3.53 | **1.04 to 1.12** |
| | | fixed, order 3 | 1.57 to 4.53 | 1.39 to 1.61 |

A fixed depth does as well as it does only because its dense cells are divided too, over their three
replicas. Saving takes as long with either, for all twenty nodes share one disk here.

Visits use the same code. On a checked night, the p50 of their match was 2.9 to 3.2 ms before and 3.0 to 3.3
after, and its p99 9.2 to 14.3 before and 7.9 to 8.8 after. Their whole p99 was 88 to 242 ms and then 132
to 155, nearly all of it that disk.

## Wrong guesses

- **The old way was already even enough.** I expected it to fail the 1.25 and it did not, with 1,000 cells
  on 20 nodes. The gain in balance is real but small. The gain that this was built for, fewer requests
  at 50,000 cells, is not measured here.
- **Cells are not evenly filled.** A million rows within 4", in a cell that could split no further, had
  1,300 segments. It was divided hundreds of ways, and every empty child was asked about every segment: no
  row came in 15 s. A cell is now divided only if each of its left segments is too dear by itself.
- On a busy machine the ratio read 2.0 for the very same code. CPU time is equal only if the cores are.
