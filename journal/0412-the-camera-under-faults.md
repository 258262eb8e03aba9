# The camera leaves a starved gateway and a slow disk sooner

## The problem

[The camera missed two seconds](0250-leaving-a-slow-gateway.md) with a silent rack, a starved gateway and a slow disk.

## What we changed

1. A new connection assumed that its batches take 2.5 s, and needed fifteen of them to learn better. Until then, a call was late only after several seconds. Now its first receipt replaces the guess.
2. A group waited a second for a slow holder, twice in turn, and the next group did the same. Now it waits five times as long as storing usually takes, between 0.5 and 3 s, and the second time for as little as 0.1 s.
   Each megabyte still adds two seconds. A node that a stand-in has overtaken is shunned.
3. One failed relay made a gateway send three copies of every group for ten seconds. Now that lasts one second, unless the next relay fails too.

## What that gained

This is the longest wait of a visit in milliseconds, from one run each of `python -m bench.failures --seconds 12`, with development builds on a busy machine.
The camera sent one visit a second, with objects, 12 columns and no readers. No batch failed, and every answer was right. "After" did not yet have the shorter second wait.

| fault | before | after |
|---|--:|--:|
| the leader's rack falls silent | 1,131 | 1,135 |
| a gateway runs for 2 ms in 100 | 2,280 | 509 |
| each sync of the leader and of one node takes 4 s | 2,591 | 1,587 |

The simulation has a new blow, `syncs-are-slow`. Over five seeds its longest wait was 1,142 to 2,114 ms without the shorter second wait, and 724 to 1,869 with it.

## At the full rate, two of the three still miss

We then played the whole camera, with 1,200 batches a second, 110 columns and the readers, at `--scale 0.1`. The load average was 60 to 180. No batch failed, and no answer was wrong.

| fault | before | after |
|---|--:|--:|
| none | 271 | 650 |
| the leader's rack falls silent | **5,535** | **6,627** |
| a gateway runs for 2 ms in 100 | 461 | 590 |
| slow syncs | **5,150** | **4,867** |

An earlier set of the new build, at a load average near 235, had 14.3, 14.9 and 7.8 s. One more run of each miss, of 7.4 and 4.5 s, kept the gateways' logs.

- **With the rack silent, no step at a gateway took over 810 ms.** The time went in the clients. The other gateways refused 146 batches for being full. A batch that has been refused tries no further gateway in that round,
  but its round lasts until the silent gateway is given up, after five seconds.
- **With slow syncs, storing a group took up to 3.3 s.** These groups have about a megabyte, which adds two seconds to the patience. That allowance was made for bulk loads, and a group's should be learnt too.

## What went wrong on the way

The first version made a silent rack *worse* in the simulation: 1,454 to 1,722 ms over three seeds, where it had been 1,196 to 1,338. We found two causes, and in both a quicker reaction hid the silence.

- A scout left after 400 ms, before the gateway had been found silent, so later batches went there again. Now a gateway that a scout has left is pinged.
- A relay was given up after 300 ms, before its node had been found silent at 400. Hence the lower bound of 500.

With both mended it was 1,191 to 1,344 ms. Three gateways of five that lose the ledger still cost 2.2 to 2.6 s, as before.
