# Faults on real machines

Thirty machines of one core and 4 GiB in five racks, each rack with four nodes, a gateway and a member of
the ledger. TLS was on, and `--repair-after` was 30 s. The sky was at scale 0.05: 135 million rows, about
1.3 GB on each node. Another machine played nights of 1,000 visits and 2 million detections, with ten
queries a second, and checked every answer.

## Thirty nights

[The figures](../bench/results/soak-30-machines.csv) are from `bench.soak`, on a build from before
back-ups, the simulation's fixes and the review's. No visit failed, and no answer was wrong.

| | first night | last night | all 30 |
|---|--:|--:|--:|
| visits' p99 | 119 ms | 76 ms | 71 to 154; two nights above 1.2 times the first |
| bytes stored for a row | 204 | 187 | 180 to 204 |
| segments | 6,078 | 8,301 | |
| the ledger's database in use | 4.0 MB | 15.0 MB | |
| its checkpoint | 0.7 MB | 3.4 MB | |

- The first night is a lenient yardstick, for the load's garbage and its balancing were still under way.
  Against the best of the first five nights, 77 ms, the median of the last five is 78.
- Nights differ more than they age: the p99 is set by where the run through the bulge falls.
- One visit took 1.07 s, a node having fallen silent for no reason that we found. That happened to
  single nodes seven times.
- **The ledger no longer grows with the log, but it does grow**, by about 100 bytes of checkpoint for each
  key, which etcd holds some four times over. Keys last as long as their catalog.
- A new gateway answered in 0.24 to 0.32 s. The fullest node went from 1.47 times the mean to 1.04.

## Faults

Commit a24998f. Beside the nights, `tests.audit watch` recorded 49,700 calls of its own and checked them.
It found no violation, and the 17 nights had no wrong answer and no failed visit.

| fault | visits' p99 (max) | fully replicated again |
|---|--:|---|
| a rack loses power for 18 s | 335 (685) ms | 16 s after its return |
| a rack and another member of the ledger are cut off for 25 s | 438 (853) ms | at once |
| a rack and a node are cut off one way for 45 s | 729 (1,029) ms | after 42 s, without them |
| **everything loses power** for 17 s | 24.8 (26.7) s; 152 queries failed, and said so | 15 s after power returned |
| two racks' clocks jump by 400 days, in opposite ways | 182 (1,116) ms | |
| a rack and a node come back with empty disks | 429 (954) ms | after 37 s |
| a rack and a node are destroyed | 431 (842) ms | after 48 s, of which 30 are the wait |
| they are replaced by empty machines, one by one | 122 to 161 (2,181) ms, and 311 in the night after | throughout; each was refilled in about 40 s |

Most of the time after a restart goes on reading the disks through. Slow disks were only simulated.

We also lost data, by our own mistake. A script that was to wipe one node at a time went on while the
ledger was down, and so seven disks in four racks were lost with no repair between. 3,286 of 68,829
segments had no copy left, about what that many disks predict. `health` said so, and the nights were
refused, naming the sky.

## Refilling an empty disk

The 37 s above hid something. Four of the five wiped nodes had just failed an errand, so their segments
went to stand-ins, and were safe in 15 s. The fifth was given all its own, through its one link, and
they were in danger for twice as long. On a disk of a terabyte that would be hours.

So we built both: refill it directly (a24998f), or give stand-ins whatever it has no time for in this
round, and hand that back later. One node was wiped 3 s into each of six nights, alternately.

| | safe again after | visits' p99 |
|---|--:|--:|
| directly | 5, 6, 6 s | 102, 250, 170 ms |
| through stand-ins | 5, 5, 6 s | 77, 125, 99 ms |

**That comparison failed to compare them.** The logs show the first design sending copies to 19 nodes
in all three runs: the victim had died in the middle of an errand, and was shunned, as the four above
were. The nights differ too, so the p99s say nothing. What we do know is that one link needs 30 to 40 s
for a node's 1.3 GB, and all the links together 5 or 6. We kept the second design, which gets that by
intent and not by luck. It costs sending the disk twice.
