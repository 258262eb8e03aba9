# The audit of thirty holds on real machines

## The question

[The last attempt](0370-the-audit-on-thirty-real-machines.md) was never finished, and the two before it failed. One machine cannot lose a whole machine's unsynced writes, and its servers do not pay for their network with their only core.
Does the rebuilt write path keep its promises on 20 nodes, 5 gateways and 5 members? We expected the pile of small segments to sink it again, since [small catalogs were not yet coarse](0970-small-catalogs-are-coarse.md).

## The run

It played a release build of `09233db1`, with seed 48, for about 30 core-hours. The load, the settings and the limits were those of [`thirty_machines.py`](../tests/audit/thirty_machines.py), whose own code started the watches and the nights, on a further machine of 8 cores.
A loss of power was a real one behind a cut, so unsynced writes were lost.

**Only 30 of the 37 faults were played, so this is not yet a pass of the whole audit.** All 25 kills, pauses, cuts and losses of power were. We held the wipes and roll-backs back until there were 400,000 segments, which is where earlier runs had failed.
By then a further pair of watches would not have fitted in the 32 GB of their machine. Left out were the wipes of a node, a follower and a rack, and the roll-backs of a gateway, a follower, a rack, and a rack with a node.

| | this run | the first on real machines |
|---|--:|--:|
| calls recorded, in eight complete records | 196,524 | |
| violations | **none** | |
| patient calls that failed | one stream, whose gateway had been killed, as is allowed | 111 |
| the benchmark's visits and queries that failed or were wrong | none of 10,250 visits, and no query | 26 queries |
| the most segments | 558,000 | 891,000 |
| the longest wait for health after a kill, pause, cut or loss of power | 12 s | |
| after a node was rolled back | 25 s | |
| after a rack and a node were wiped, at 400,000 segments | **75 s** | 636 s |
| the most memory of a node, a gateway and a member | 1,537, 951 and 212 MiB | |

## What it showed besides

**The last readings are slow.** A watch counts each catalog before and after every retraction, and one took 29 minutes to read and check. The four pairs overlapped, and all five gateways were then full.
A count at an old version took 1 to 10 s, because it needs a unit for each of some thousands of cells. In a profile of the gateways, no one step of planning, sending or awaiting those took over a seventh.

## A wrong guess, and a mistake

The pile did not sink it. Segments grew by 350 a second, where they had grown by 1,300, probably because [visits no longer split cells](0860-visits-do-not-split-cells.md).
The mistake was to rest for eight minutes between the faults. Play them without a pause, as the script does, or give the watches a machine of 64 GB.
