# A sender asks which of an order's nodes is free

## The problem

[With fixed teams](0470-teams-on-a-hundred-machines.md), nodes were half idle during the run through the bulge, but the slowest visits waited 200 ms for one join.
I drew what four nodes' cores did in each 10 ms. A join took 30 to 70 ms. One node had hardly any for a second, and then ran them without a pause for a quarter of a second.

Each sender [chose a node by its own past waits](0244-choosing-an-order-s-first-node.md). Four senders have much the same past, so they probably all turned to the same node of a team at once, and all left it together.

## The options

| option | what happened |
|---|---|
| Ask the order's nodes, and send it to the first that has a core free | Chosen. It also passes over a machine that its host has stalled just then. |
| Let the nodes take turns by the clock | Not built. It needs clocks that agree, and a period that fits the rate of visits. |
| Let each of the three match a third | Not built. The slowest machine would always get its third. |
| Let a busy first node hand the match to a team mate | Not built. The pairs would cross one more link. |

The question costs a round trip and three small calls, so a sender asks only if one of the nodes has lately taken 10 ms or more for a delivery. It leaves out any that has been four times as slow as the best, whose disk may be bad.
After 25 ms without an answer it chooses as before. The answer reserves nothing, so two senders can still pick one node while their rows are on the way.

## What it gained alone

One cluster of 100 machines played six nights in a row, with and without the question in turn. Each night had other fields.

| | asking | not asking |
|---|---|---|
| p99, ms | 255, 306, 264 | 295, 351, 272 |
| the longest wait | 345, 370, 390 | 378, 555, 418 |
| the last join of the slowest 1% | 81, 91, 113 | 121, 202, 119 |
| p50 | 71, 77, 55 | 71, 64, 65 |

Asking won each of the three pairs, by about a tenth on average. The ranges of the p99 overlap, so that figure is rough. Those of the join do not.
