# A neighbour's log segment is seldom needed

## The problem

On 100 real machines the nodes answered 0.6 to 0.9 calls of `read_segments` for each batch, against 0.2 to 0.3 that matched anything. That is about seven for each group, and more than all its other calls together.
They were gateways fetching each other's log segments. [An earlier entry](0820-the-gateway-matches-the-tail.md) had seen this, and put it down to detectors that really overlap.

Most do not. A footprint's cells are half a degree wide, so a patch's footprint touches those of its eight neighbours, and each of those writes a log segment of detections and one of objects in every visit.
The entries already said where those rows are, to a few arcseconds. But that was used only for the search after the commit, and only for the last 128 log segments.

## The rule

Every search leaves out a log segment whose spots are near none of its own rows, whether or not the gateway has it in memory. A gateway remembers two million spots, which take 16 MiB.
They used to be in the state, where each entry copied a chunk of 64 of them. They are now beside it, in `ledger/latest_logs.rs`, since no verdict depends on them.

Two smaller changes went with that.

- After the commit, a table whose catalog has not changed since the head start is not planned again. That is three of the camera's four.
- A search of the tail with at most 4,096 left rows and no condition runs on the calling thread, and so does joining up to 1 MiB of batches. We did not measure this alone.

## What it gained

This is `skyweave bench camera --local-nodes 10 --gateways 12 --scale 0.02 --batches-per-second 300`, twice each, on four cores of a machine whose load average was over 130. Trust only the counts. Every answer was right.

| | before | after |
|---|--:|--:|
| `read_segments` for a batch | 1.73, 1.85 | 0.22, 0.25 |
| all calls to nodes for a batch, without greetings and pings | 4.9, 6.4 | 4.0, 4.1 |
| batches in a group | 1.7, 1.6 | 1.7, 1.6 |

The groups are so small because the sender had no core, and its batches trickled. Senders still chose a gateway by a batch's first row then, so a detector at a patch's edge changed its gateway at random.

## Where it does not help

- A telescope that dithers by a detector's width or more really does share stars with its neighbours' log segments, and fetches them as before. The benchmark's camera does not dither.
- Batches without objects have no spots in their entries.
- A match at over 60" finds nearly every neighbour near, and so does not ask.

## Not built

| option | why not |
|---|---|
| Keeping a plan for each heading and field | With fewer and larger groups, planning was 4.7% of a gateway, and most of that was choosing the log segments, which differ each time |
| Stacking the log segments for one join | The whole join of the tail was then 2.5% |
| One request for objects and tables | It saves one call of a group's five, and lets one user's costly table hold up everybody's commit ([0821](0821-a-head-start-for-a-groups-matches.md)) |
| Five round trips | Staging would have to begin before the objects are known, so their ids would be stored apart from the rows, and every reader would have to join the two |

## The nodes' traffic

It had risen from 94 to 153 kB for a batch, and [we did not know why](0893-the-new-write-path-timed.md). The figure adds what each node receives to what it sends. A gateway used to send three copies of 22 kB, which counted as 66.
It now sends one, and nodes pass on two, which count twice: 110. The same 66 kB cross the network, so 44 kB of the rise is only in the counting. This is arithmetic, and we did not measure the kinds of call apart.
The target of 100 kB on the wire leaves 12 kB for the receipt and the flush after the sender's copy and those three, and is still missed.
