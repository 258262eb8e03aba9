# Pods, siblings, and cells that were placed too soon

## Pods

Visits pass from one replica of a cell to the others, over links that must be kept warm. With cells on the
emptiest nodes of the whole cluster, a node shares cells with a large part of it. So a cluster of 40 nodes or
more is divided into pods of about 20, each with its share of every rack, and a cell's copies and stand-ins
are looked for in one pod first. A pod that lacks a rack borrows a node; the rule for safety is unchanged.

| how a node gets its pod | |
|---|---|
| Its rank in its rack, modulo the number of pods | Needs no state, but nearly every node changes pod when that number does. Not built |
| Pods fill up and split in two | Three cells in four then lie across the halves. Not built |
| **The ledger remembers, and moves the fewest and newest nodes that make the pods alike** | chosen |

In the tests a join moves at most one node, and the join that makes another pod at most 22. Twenty nodes
that join at once become a pod, and move nobody. The first version moved whichever newest node would improve
anything. It filled a new pod from one rack and then had to undo that, in up to 27 moves. Now the greatest
surplus goes first.

The steward levels pods by moving whole cells, levels the nodes of a pod by moving single copies, and brings
home cells that lie across pods. Racks of 22, 22 and 17 nodes leave one of three pods short of the small rack,
whose nodes then hold over 1.25 times the mean. So a node that is still 20% over gives to other pods.

Placing now looks at one pod and not at every node: 49,152 cells on 1,000 nodes take 0.1 s. The log's format
has a new number, so an older log is refused.

## Cells that were placed too soon

The figures below come from the real `State`, tiling policy and synthetic density at scale 1, with counts in
place of rows. Twenty loaders take turns with pieces of 8 million rows, optical first, onto 375 nodes in 10 racks.
The steward does not run. Margins are estimated, and density is sampled at order 9.

The model was meant to compare siblings. What it showed first was a node with **5.0 times** the mean. A piece
sees only the edge of the cells around it, or only has margin rows there, so it announces them unsplit, however
large. They got nodes, and all their descendants stayed on those three. [Placement](0010-placement.md) had been
measured on 20 nodes, and I had taken it to be even.

| a load places a cell afresh | fullest node / mean | a bulge visit's busiest node |
|---|--:|--:|
| never, as before | 5.04 | 30% of its rows |
| if it brings four times what was announced there, and has split the cell | 1.11 | 6% |
| **if it brings four times what was announced there** | **1.05** | **5%** |

The price is that 5,247 of 68,132 segments, with 3% of the bytes, are not on their cell's nodes after the load.
Matches fetch them until the steward has divided and moved them. A visit never places a cell afresh.

## Siblings together, or scattered

With `--sibling-bytes`, new quarters of one cell get the same nodes while one announcement brings them no more
than that. The limit is in the announcement, so followers agree. The steward then moves such siblings as one,
unless nothing else evens the nodes out.

The same model, with 19,611 cells. Each figure is the median over a night's visits, or over those in the bulge.
A median visit covers 8 cells, and one in the bulge 199.

| limit | fullest node / mean | median: triples | nodes | busiest node's rows | bulge: triples | nodes | busiest node's rows |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 1.05 | 8 | 24 | 4,900 | 93 | 241 | 9,400 |
| 4 MB | 1.07 | 6 | 18 | 7,000 | 88 | 239 | 9,200 |
| 16 MB | 1.06 | 6 | 18 | 7,300 | 86 | 227 | 9,200 |
| 32 MB | 1.09 | 5 | 15 | 7,500 | 61 | 174 | 9,700 |
| 64 MB | 1.07 | 6 | 18 | 7,600 | 44 | 128 | 12,700 |
| 128 MB | 1.10 | 6 | 18 | 7,700 | 42 | 121 | 13,400 |

- No node shared cells with more than 19 others.
- I expected four times fewer triples in the bulge, and it is 2.2. Even with 0, cells that the infrared catalog
  splits stay with their parent.
- Any limit that helps the bulge also groups the sparse sky. In the run on one sparse field, the busiest node
  gets 64% of each visit and not 33%.
- On 1,000 nodes, with 53,784 cells, the fullest node has 1.23 times the mean at 0, and 1.24 at 128 MB.

### On 400 machines

The same sky and the same three nights, at `15276e8`, with the astronomers. The scattered cluster had had fourteen earlier
nights, and the other three.

| | p50 ms | p99 ms | max ms | CPU s a million rows | fullest node / mean |
|---|---|---|---|---|---|
| **scattered** | 40, 35, 37 | 145, 136, 151 | 252, 217, 202 | 22, 16, 15 | 1.15 |
| siblings together, up to 64 MB | 45, 41, 39 | 165, 154, 151 | 335, 219, 205 | 21, 15, 14 | 1.14 |

Half the fan-out saves about 6% of the processor time, and makes no visit faster. The wait is that of the busiest node, which
now has more rows of the visit. I had expected the opposite: that waiting for 241 nodes would be worse than for 128.
**Scattering stays.** Siblings came in `6680d80`, are whole in `15276e8`, and were removed in `56baea9`.
