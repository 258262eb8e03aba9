# The promises with changing rows, on `096d18cd` and `73fc4c7c`

A checker that wrote none of the code, a model, listed what the manual promises of withdrawals, upserts, moving objects, times, retention and columns of radii.
It recorded what clients sent and got while processes failed, and held the record against a serial replay of its own, in NumPy.

**No stored row was lost, and no read was stale.** On `096d18cd` one kind of answer was wrong: the objects of an expired receipt. On `73fc4c7c`, which has the fix, every check held.

## The nights

Each night has seven nodes in five racks, five gateways and five members of the ledger, all on one machine. About 30 threads call it for 50 to 100 seconds, each call through a gateway drawn at random, and bursts add 30 more.
They mix the new calls with retractions, replacements, crowds of small batches, visits of up to 5,000 rows and receipts with matches. Three surveys, one for each kind of `Associate`, share five fields, with one across RA 0 and one at the pole.
In the later nights some calls get a timeout of under half a second, so that they end in doubt and are sent again. Five of the twelve nights expire their versions after 4 to 9 seconds, so that hidden rows are purged under the readers.

A rack is killed, paused, wiped or rolled back, always with the ledger's leader and a node drawn at random. The leader, two followers or members at random are paused. Two gateways are killed, or every process at once.
Other work kept the load average of the 32 cores between 100 and 800, so the nights judge answers and not waits, and had only about 15 to 40 writes a second.

| | `096d18cd` | `73fc4c7c` |
|---|--:|--:|
| nights | 10 | 2 |
| faults | 110 | 21 |
| acknowledged writes | 21,521 | 2,918 |
| writes that were in doubt and sent again | 693 | 252 |
| rows of searches compared | 11,475,710 | 1,010,164 |

Seven falsehoods were planted in a true record, such as a lost row, a stale version and an object that is 0.04 mas off. The checks caught each.

## The result for each promise

The figures are the numbers of calls or checks. Each held unless it says otherwise.

| promise | what was counted | `096d18cd` | `73fc4c7c` |
|---|---|--:|--:|
| P410: a withdrawal takes every row with its ids | withdrawals replayed | 1,668 | 231 |
| P411: an upsert is one version | upserts of rows and of detections | 3,161 | 429 |
| P410, P423, P424: a refusal is true, and changes nothing | `NotFound` and `Conflict` | 509 | 79 |
| P412: racing calls act in the order of their versions | writes after all that was acknowledged before them | 21,521 | 2,918 |
| P412: a key is safe to send again | later resends and look-ups | 623 | 84 |
| P413: all reads agree with their version | searches | 1,889 | 259 |
| | counts and SQL | 11,963 | 1,546 |
| | matches, also with no radius | 1,853 | 261 |
| | catalogs of a back-up made under faults | 24 | 16 |
| P413: older versions do not change | reads at a version | 1,159 | 172 |
| P411, P413: a receipt's pairs are exact, and stay so | tables of pairs | 9,681 | 1,440 |
| P420, P424: a receipt's objects equal the replay, and stay so | receipts | 8,882, of which **49 were wrong** | 1,312 |
| P420, P421: objects have the replay's positions, counts and times | searches of objects | 1,107 | 156 |
| P422: new ids are above all earlier ones | visits that founded objects | 2,731 | 454 |
| P423: seeds keep their ids and columns | seeds and upserts of objects | 930 | 138 |
| P424, P425: merges and withdrawals of objects | calls replayed | 1,297 | 160 |
| P414, P425: `follow` gives each change once, with its ids | changes | 32,747 | 4,582 |
| P403: a column as a radius is exact | receipts and matches | 4,532 | 611 |
| P430: times rise, and lie within their calls | batches | 20,894 | 2,849 |
| P430: a time gives the last version by then | reads at a time | 1,105 | 151 |
| P432: `retain` retracts nothing early | retractions | 1,650 | 231 |
| P432: it retracts within a minute | batches that were old enough to tell | 471 | 59 |
| Fresh, through any gateway | reads with no `at` | 15,063 | 1,969 |

The leader now works in rounds, and followers serve committed entries, so freshness had nights of its own. Five processes write through one gateway and at once read through any, by a search, `receipt`, `batches` or `catalogs`.
Three more only query, and may get no version older than one that any of the eight has seen. Meanwhile the leader is paused, killed or wiped, or followers and gateways are paused.
There was no stale read in 4,728 under 41 faults on `096d18cd`, nor in 2,001 under 19 on `73fc4c7c`.

## What was found

- **The objects of an expired receipt changed.** Once a visit's version had expired, its resend or `receipt` lacked the detections that had been withdrawn, and showed merged ids. All four nights with expiry met it.
  Another search for bugs had found it in an embedded store. Since `3d0e0437` such objects are refused, as they were 11 times on `73fc4c7c`.
- **A retention reports an old withdrawal as retracted.** No row comes back. versions.md now says so.

## The older checks

| check | `096d18cd` | `73fc4c7c` |
|---|---|---|
| the eight nights of `test_nights.py` | no violation in 34,717 calls and 54 faults | only "old disks" was played, and held |
| the night of changes | held twice | held |
| the nights of crowds and of the survey, with seed 7 | no violation in 35,419 calls and 18 faults | not played |
| an earlier independent checker, with cut links and failing disks | three nights, 43,000 checks | one night, 4,773 checks, 20 faults |

That earlier checker at first objected to the probabilities of 57 receipts. It had the rule for a density from before `c0349385`, which measures a sparse catalog in larger pixels.
It was given the rule of motion.md, with the same tolerance, and the same two records then passed. It still caught the 66 lies that it could plant. That change has had no second reader.
On `73fc4c7c` the cluster was not yet healthy after one of its three rounds of faults, when the checker went on. It was healthy 3 s after the last.

## What was not checked

- The new calls under cut links, full or stuck disks, or wrong clocks (P431). Only the simulation has some of those.
- Calls of a million ids, seeds in parts, histories and ids after a restore (P426), ids of text, TAP and exports.
- That space comes back (P415, P433), and how long a withdrawal holds up batches (P416).
- Whether `withdrawn` should list an id whose only row was in a batch that the same upsert replaces. The manual does not say, so both were accepted.
- Any commit after `73fc4c7c`.
