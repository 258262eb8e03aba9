# A hundred gateways follow the ledger

## The problem

Every gateway reads every entry, and in a crowd it reads them from one of the four members that do not lead.
On [a hundred machines](0980-a-hundred-machines.md), the members sent 92 MB a second in all at 4,800 batches a second. That is about 580 bytes of each batch to each of 30 gateways.
Four one-core machines can send about 180 MB a second, so ten cameras could have had only 26 gateways, where they need 60 or more.

We read the members' files after local runs of `73fc4c7c`, and counted what their sockets had sent. These are the bytes of a camera's batch, in groups of eleven.

| part of the entry | bytes for a batch |
|---|--:|
| the spots of its rows, and of its new objects | 140 and 24 |
| its commit: key, fingerprint, footprint and author | 98 |
| its share of the list of tables | 32 |
| its share of the two log segments, and the rest | 38 |
| the entry | 332 |
| flushes, waits and merges | about 22 |

**The members sent fourteen gateways 1.8 and 2.4 times what they needed,** in two runs on a crowded machine. Proposals, pins and polls each ask for the entries that their gateway lacks, so those that overlap bring back the same ones.
Hedged calls and pings are in those figures too. On the real machines the factor was about 1.5.

A gateway that took no batches spent 30 µs on applying each. No part stood out: a third was judging batches, a sixth decoding, an eighth filing log segments and a ninth comparing spots.
Nearly a fifth was applying a stretch again, after a group had turned out to be void halfway.

## The changes, and what each gains alone

| change | gain | how it was measured |
|---|---|---|
| The writer compresses an entry with zstd | A camera's log has 70% of its bytes in groups of eleven, and 60% in groups of four. A night's has 28% | the members' files of three local runs |
| A client whose answer came without entries only reads them for the next 5 s, and asks for them in no other call | 1.003 times the bytes that are needed, in place of 1.44 | the test with 40 gateways whose pins overlap their reads |
| A read fetches only what the client does not hold, and callers that wait together share one | not measured | |
| A copy of a slow read goes to the leader last | not measured | |
| Rounds and read indexes are up to 25 ms apart, and not 10 | With 75 gateways, 640 messages a second at the leader in place of 1,600. A commit waits 7 ms longer. Nothing changes up to 32 gateways | arithmetic |
| A catalog is found by a checked hint, and is not copied for each batch. The tail holds pointers | 7% fewer instructions with 5 catalogs, and 20% fewer with 25 | the whole example `following 12 N 16`, with its preparation, under cachegrind at `opt-level` 1 |
| A group with a key that is stored already is refused before any of it is applied | not measured; it ends the usual cause of applying a stretch again | |

The example's times could not tell the two builds apart, for on this machine each varied from 10 to 30 µs. Checkpoints are compressed too, and we did not measure by how much.

Compression is in `ReplicatedLog`, so an embedded store's files are as they were, and the log is still folded by the size of the entries before compression.
The simulator reads the members' logs directly, which we had overlooked, so every seed failed at first.

## Two cliffs at a thousand groups a second

Both were found by arithmetic, and neither has been seen in a run.

- The state remembered 1,024 foundings. A match that is older than all of them is void if any neighbour has written since, so a delay of a second would have voided nearly every group. It now remembers 4,096, in twice as many cells.
  **This is the one change to a verdict:** such a match now stands if nothing was founded near it. Format 13 had not been released.
- A gateway remembered where the rows of two seconds of log segments were, and would then have fetched its neighbours' again. It now keeps four times as many, in up to 64 MiB.

## Not built

| option | what it would gain | why not |
|---|---|---|
| An exponential Golomb code for spots, with new objects as a bit for each spot | 16 to 29 bytes of the 233 that are left, on the same entries | It changes the bytes of entries and checkpoints, for a tenth |
| Coarser spots | 2 bits of about 14 for each order | Neighbouring groups would void each other more often |
| Compressing each connection as a stream | The lists of tables would cost nothing | A member would compress each entry once for every gateway |
| Seven members | Half as much again for gateways to read | The leader sends two more copies. One cluster of seven took a camera and came back after all were killed, but no fault test has seven |
| Nodes or gateways pass entries on | The members' links would no longer limit the number of gateways | It needs a new call and its own handling of faults, and there was no time to make that sound. **It is the next step** |

## What binds next

This is arithmetic. A batch is now about 250 bytes at each gateway, which is 3 MB a second for ten cameras. So four members can feed about 60 gateways, if those are evenly spread, and they choose their members at random.
Each of 60 would spend about 60% of its core on its own batches, and 30% on following. So 12,000 batches a second is at the edge of both limits, and more gateways would not help.

Our wrong guess was that the processor time could be halved by a few changes. It is spread over a dozen maps, and [0943](0943-following-the-ledger-cheaply.md) is still right about what that would take.
