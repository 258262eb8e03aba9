# The promises, checked on the new write path

Flushing, the matching of unflushed rows, the chain of copies, admission and the census have all been rebuilt, and secrets can now be replaced while a cluster runs.
A tester who wrote none of that checked [the promises](../tests/promises.md) on the real programs.

**No acknowledged row was lost, no batch was stored twice, and no answer was wrong.**

The builds were only lightly optimised. Most nights had three cores of a machine whose load average was over 200, and stored only 40 to 70 batches a second. So nothing here passes or fails a promise about time.

## What was added to the check

The recorder and the checker are those of [the check before](0792-the-promises-on-format-13.md), and are not in this repository. Its *mixed* load spreads small batches thinly over wide fields, so few of them
had a partner in another gateway's log segment, and no footprint was tight. That would hardly have tried the new code. So a *crowd* load was added:

- Four users send volleys of small batches to the same few hundred stars, through different gateways. Most batches cover one detector of 70 stars, which overlaps its neighbours. The fields lie on both poles, the seam and the corners of cells.
- Each receipt has pairs with the batch's own catalog (all, nearest, mutual or unmatched) and with a reference. Those of one catalog also have objects. Batches are replaced, retracted and sent again, and the reference is replaced whole.
- Visits of up to 35,000 rows go straight to the nodes. Their columns are made to catch the trimming of bits: single outliers, nulls, infinities, negative zeros and subnormal numbers.
- Readers ask about the sky that is being written. Halfway through, five connections submit 120 to 480 batches each to one gateway.
- A sender's token is revoked every few seconds, and is then tried on each gateway.
- The secrets are rotated and retired. Each server has its own copy, which is overwritten file by file, in halves and in any order. In the later nights the commands first run on a disk that is nearly full.

The faults are as before, with two more. A server is struck as soon as a node's metrics show a new step of a flush, with that node's disk slowed so that the flush lasts. That was done 41 times.
And nodes *lose power*: each sync is written down, and after the kill every segment loses what had not been synced. That happened 23 times, often to all nodes at once, and cost 447 files.
A round of faults begins with a drain or a join, of which there were 24.

## The nights

| seed | build | night | nodes | seconds | faults | ingests acknowledged | answers | alarms |
|--:|---|---|--:|--:|--:|--:|--:|--:|
| 89101 | `a2489928` | mixed, riot | 6 | 70 | 35 | 1,819 | 160 | 0 |
| 89102 | `a2489928` | crowd, riot | 6 | 60 | 34 | 3,038 | 130 | 0 |
| 89103 | `a2489928` | crowd, calm | 6 | 50 | 0 | 3,617 | 67 | 0 |
| 89104 | `a2489928` | crowd, riot | 8 | 150 | 87 | 7,961 | 210 | 0 |
| 89105 | `d96b9a69` | crowd, only a rack and a machine | 10 | 90 | 34 | 4,850 | 116 | 0 |
| 89106 | `d96b9a69` | mixed, riot, then a ledger put back and a restore | 6 | 80 | 44 | 3,302 | 276 | 0 |
| 89107 | `d96b9a69` | crowd, more disks lost than is promised | 8 | 90 | 54 | 4,636 | 140 | 0 |
| 89108 | `d96b9a69` | crowd, mostly lost power and kills | 6 | 80 | 48 | 3,651 | 191 | 0 |
| 89109 | `d96b9a69` | crowd, riot, with versions kept for 26 s | 20 | 150 | 77 | 6,416 | 192 | 0 |

The build marked `a2489928` also had the rotation of secrets, which was committed just after it.

## The results

| promises | result | what it rests on |
|---|---|---|
| Exact: P1 to P5, P7 to P11, P136, P146, P147, P151, P152, P169, P375 | Held | 35,752 receipts with 5,726,808 rows of matches, and 1,122 queries |
| Direct visits: P9, P379 | Held | 523 receipts came by that route. The catalogs' values were compared bit by bit |
| Objects: P160 to P162 | Held | 12,339 receipts equal a replay in the order of the versions |
| Durable: P13 to P16, P18, P19, P24, P179, P200 to P202 | Held | Every catalog was read at each night's end |
| Fresh, and versions: P39 to P46 | Held | 1,333 answers were fresh or of the version asked for |
| Never silently short: P20, P47 to P51 | Held | Every answer was whole, refused or marked. Partial answers numbered only 1, so P48 is thinly covered |
| Atomic, and keys: P29 to P38, P137, P149 | Held | 40,272 keys were each stored once, though 7,078 calls ended in doubt |
| Errors and admission: P52 to P56, P246 | Held | None of 3,451 `Unavailable` calls stored a batch, nor did one that was refused for its token |
| Followers: P132 to P135 | Held | 40,717 changes |
| Secrets: P372, P384 | Held | 6 rotations. No sound token was refused, and every gateway refused the old ones afterwards. 2 commands were broken off, and succeeded when run again |
| Revoking: P373 | Held | None of 159 calls with a revoked token was answered. 154 were `Denied`, and the rest failed for other reasons |
| A ledger that is put back: P25, P383 | Held | None of 6 calls was served, with one gateway paused meanwhile |
| Back-ups, saves, sharing and quotas: P37, P73, P75, P163, P166 | Held | Only the mixed nights |
| Healing: P62, P65, P68 | Held | Every cluster that lost no more than is promised was healthy at its night's end. 8 of 35 rounds had not healed after 25 s, or when their night ended. The night of more lost disks is among those |
| Waits: P148, P197 | **Broken** on purpose | The manual now promises longer ones, which are P378 and P377 |
| The other new promises: P374, P376 to P378, P380 to P382, P385 to P389 | Not checked | They rest on their tests, which this check did not run |

The checker left 15 reads and 19 receipts undecided, because a write in doubt that nothing settled could have changed them.
Another 1,420 tables of receipts came as `unread` and could not be read afterwards. In the nights that were looked at, the time had run out, the version had expired or the token was revoked.

## Can the checker fail?

It caught all 20 lies that were planted in the calm night's record. They include a lost pair, a doubled pair, another nearest row, another object, a key stored twice, a refused batch that commits, a visit's changed value and a revoked token that works.

A real loss was planted too. In night 89110 the disks lied, so that lost power took synced segments as well. Judged as a night within the promises, it raised 11 alarms for catalogs that could not be read, and one for a cluster that did not heal.
Skyweave refused those reads, and gave no wrong answer. Five of that night's clients were still working through unreadable tables when it ended. It is not in the counts above.

## What was not covered

- Real machines, more than 20 nodes, more than four gateways, and a camera's real rate. In the nights that were looked at, a group had three or four batches on average, and a gateway's memory for log segments was never full.
- Lost power on the ledger's members, clocks that jump, and a node that makes a wrong flush.
- Clients over TLS during a rotation, and a revoked token as the very first call to a gateway that has just started.
- The upgrade from release 0.5 and the embedded store, though the flush of both has changed.
- The console, TAP's details, files, and every promise that is not named here.
