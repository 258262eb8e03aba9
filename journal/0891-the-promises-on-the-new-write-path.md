# The promises, checked on the new write path

Flushing, the matching of unflushed rows, the chain of copies, admission and the census have all been rebuilt, and secrets can now be replaced while a cluster runs.
A tester who wrote none of that checked [the promises](../tests/promises.md) on the real programs.

**No acknowledged row was lost, no batch was stored twice, and no answer was wrong.** One new promise is broken in a small way: [a half-copied file of keys can deny sound tokens](#what-is-broken).

The builds were only lightly optimised. The first twelve nights had three cores of a machine whose load average was mostly over 200. No night stored more than 200 batches a second on average. So nothing here passes or fails a promise about time.

## What was added to the check

The recorder and the checker are those of [the check before](0792-the-promises-on-format-13.md), and are not in this repository. Its *mixed* load spreads small batches thinly over wide fields, so few of them
had a partner in another gateway's log segment, and no footprint was tight. That would hardly have tried the new code. So a *crowd* load was added:

- Four users send volleys of small batches to the same few hundred stars, through different gateways. Most batches cover one detector of 70 stars, which overlaps its neighbours. The fields lie on both poles, the seam and the corners of cells.
- Each receipt has pairs with the batch's own catalog (all, nearest, mutual or unmatched) and with a reference. Those of one catalog also have objects. Batches are replaced, retracted and sent again, and the reference is replaced whole.
- Visits of up to 35,000 rows go straight to the nodes. Their columns are made to catch the trimming of bits: single outliers, nulls, infinities, negative zeros and subnormal numbers.
- Readers ask about the sky that is being written. Halfway through, five connections submit 120 to 480 batches each to one gateway.
- A sender's token is revoked every few seconds, and is then tried on each gateway.
- The secrets are rotated and retired. Each server has its own copy, which is overwritten file by file, in halves and in any order. In the later nights the commands first run on a disk that is nearly full.

The faults are as before, with two more. A server is struck as soon as a node's metrics show a new step of a flush, with that node's disk slowed so that the flush lasts. That was done 134 times.
And nodes *lose power*: each sync is written down, and after the kill every segment loses what had not been synced. That happened 64 times, often to all nodes at once, and cost 985 files.
Many rounds of faults begin with a drain or a join, of which there were 69.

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
| 89111 | `d96b9a69` | crowd, riot, with a larger overload | 6 | 180 | 107 | 11,357 | 355 | 0 |
| 89112 | `ded1b13a` | crowd, riot | 8 | 130 | 59 | 6,754 | 216 | 0 |
| 89113 | `ded1b13a` | mixed, riot, then a ledger put back and a restore | 10 | 100 | 53 | 3,597 | 265 | 0 |
| 89121 | `ded1b13a` | crowd, calm | 6 | 20 | 0 | 3,335 | 116 | 0 |
| 89122 | `ded1b13a` | crowd, riot | 8 | 100 | 50 | 11,013 | 583 | 0 |
| 89123 | `ded1b13a` | crowd, only a rack and a machine | 10 | 80 | 55 | 8,944 | 394 | 0 |
| 89124 | `ded1b13a` | mixed, riot, then a ledger put back and a restore | 6 | 70 | 43 | 4,702 | 573 | 0 |
| 89131 | `94f40f53` | crowd, calm | 6 | 20 | 0 | 3,649 | 133 | 0 |
| 89132 | `94f40f53` | crowd, riot | 8 | 100 | 76 | 10,623 | 519 | 0 |
| 89133 | `94f40f53` | crowd, only a rack and a machine | 10 | 80 | 48 | 10,819 | 490 | 0 |
| 89134 | `94f40f53` | mixed, riot, then a ledger put back and a restore | 6 | 70 | 51 | 4,078 | 554 | 0 |
| 89141 | `faeece30` | crowd, calm | 6 | 20 | 0 | 3,796 | 129 | 0 |
| 89142 | `faeece30` | crowd, riot | 8 | 100 | 79 | 10,403 | 453 | 0 |
| 89143 | `faeece30` | crowd, only a rack and a machine | 10 | 80 | 41 | 9,736 | 408 | 24 |
| 89144 | `faeece30` | mixed, riot, then a ledger put back and a restore | 6 | 70 | 44 | 4,361 | 649 | 0 |
| 89151 | `faeece30` | crowd, calm | 6 | 20 | 0 | 1,478 | 62 | 0 |
| 89152 | `faeece30` | crowd, riot | 8 | 100 | 49 | 4,487 | 219 | 0 |
| 89153 | `faeece30` | crowd, only a rack and a machine | 10 | 80 | 46 | 4,638 | 230 | 0 |
| 89154 | `faeece30` | mixed, riot, then a ledger put back and a restore | 6 | 70 | 47 | 2,587 | 290 | 0 |

The build marked `a2489928` also had the rotation of secrets, which was committed just after it. The nights with seeds from 89121 ran four at once, on all the cores.

## What is broken

**A `tokens.key` that is copied exactly halfway is taken for a whole one.** After `rotate` the file has the new key and then the old one, of 32 bytes each. After `retire` it has only the first.
So a gateway that reads the first half takes the old key for retired, and denies every old token until it next reads the whole file. The manual says that it keeps the last good secrets while a copy is half done.

All 24 alarms of night 89143 are this: one gateway denied sound tokens for 0.9 s. Nothing was lost, and none of the denied batches was stored. The other nights missed it, because the file was half written for only 30 ms at most.
It shows every time if the first 32 bytes of a rotated file are written over a running gateway's. `cp` writes so small a file at once, so few operators will meet it.
It was mended afterwards: the old key now comes first, so half of the file is the file as it was before.

One thing was slow, though it broke no promise. In night 89122 every node's disk failed for under two seconds, and then no repair was begun for 22 s, while about 300 segments were endangered.
The likely cause is that the steward avoids a node for 30 s after it has failed an errand, even if that leaves no node. Release 0.5 has the same pause.

## The results

| promises | result | what it rests on |
|---|---|---|
| Exact: P1 to P5, P7 to P11, P136, P146, P147, P151, P152, P169, P375 | Held | 144,039 receipts with 25,962,664 rows of matches, and 6,142 queries |
| Direct visits: P9, P379 | Held | 2,334 receipts came by that route. The catalogs' values were compared bit by bit |
| Objects: P160 to P162 | Held | 56,441 receipts equal a replay in the order of the versions |
| Durable: P13 to P16, P18, P19, P24, P179, P200 to P202 | Held | Every catalog was read at the end of each night that lost no more than is promised |
| Fresh, and versions: P39 to P46 | Held | 6,943 answers were fresh or of the version asked for |
| Never silently short: P20, P47 to P51 | Held | Every answer was whole, refused or marked. Partial answers numbered only 7, so P48 is thinly covered |
| Atomic, and keys: P29 to P38, P137, P149 | Held | 159,107 keys were each stored once, though 16,514 calls ended in doubt |
| Errors and admission: P52 to P56, P246 | Held | None of 7,190 `Unavailable` calls stored a batch, nor did one that was refused for its token |
| Followers: P132 to P135 | Held | 160,926 changes |
| Secrets: P372, P384 | **Broken** once, as above | 20 rotations. No other sound token was refused, and every gateway refused the old ones afterwards. 16 commands were broken off, and succeeded when run again |
| Revoking: P373 | Held | None of 662 calls with a revoked token was answered. 652 were `Denied`, and the rest failed for other reasons |
| A ledger that is put back: P25, P383 | Held | None of 36 calls was served, with one gateway paused meanwhile |
| Back-ups, saves, sharing and quotas: P37, P73, P75, P163, P166 | Held | Only the mixed nights |
| Healing: P62, P65, P68 | Held | Every cluster that lost no more than is promised was healthy at its night's end. 11 of 105 rounds had not healed after 25 s, or when their night ended. The night of more lost disks is among those |
| Waits: P148, P197 | **Broken** on purpose | The manual now promises longer ones, which are P378 and P377 |
| The other new promises: P374, P376 to P378, P380 to P382, P385 to P389 | Not checked | They rest on their tests, which this check did not run |

The checker left 39 reads and 19 receipts undecided, because a write in doubt that nothing settled could have changed them.
Another 2,429 tables of receipts came as `unread` and could not be read afterwards. In the nights that were looked at, the time had run out, the version had expired or the token was revoked.

## Can the checker fail?

It caught all 20 lies that were planted in each calm night's record. They include a lost pair, a doubled pair, another nearest row, another object, a key stored twice, a refused batch that commits, a visit's changed value and a revoked token that works.

A real loss was planted too. In night 89110 the disks lied, so that lost power took synced segments as well. Judged as a night within the promises, it raised 11 alarms for catalogs that could not be read, and one for a cluster that did not heal.
Skyweave refused those reads, and gave no wrong answer. Five of that night's clients were still working through unreadable tables when it ended. It is not in the counts above.

## What was not covered

- Real machines, more than 20 nodes, more than four gateways, and a camera's real rate. In the nights that were looked at, a group had three or four batches on average, and a gateway's memory for log segments was never full.
- Lost power on the ledger's members, clocks that jump, and a node that makes a wrong flush.
- Clients over TLS during a rotation, and a revoked token as the very first call to a gateway that has just started.
- The upgrade from release 0.5 and the embedded store, though the flush of both has changed.
- The console, TAP's details, files, and every promise that is not named here.

## After the last fixes

The check was repeated on `403a205d`, after which only tests and documents changed. Four nights had 143 faults and 28,694 acknowledged ingests, and raised no alarm. It again caught all 20 planted lies, and the half-copied file of keys denied no token.
