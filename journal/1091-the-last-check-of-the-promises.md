# The last check of the promises, on `c2f384a8`

A checker that wrote none of the code, a model, recorded what clients sent and got while processes failed, and held the record against a serial replay of its own, in NumPy.
The build was an optimised one of `c2f384a8`, whose code is that of `d5be3a00`.

**No stored row was lost, no answer was wrong and no read was stale.**

## The nights

They are those of [0991](0991-the-promises-with-changing-rows.md), with seven nodes in five racks, five gateways and five members of the ledger on one machine. These calls were added:

- **Regions.** Two threads put and withdraw cones, flat maps and multi-order maps under seven names. Receipts and `sky.match` ask for `Within` at three levels.
- **Full followers.** They begin at a recent version with `rows=True` and `receipts=True`. Some have a timeout of 0.15 s, and read on after it.
- **Contested ids.** Five gateways are asked at once to found or seed an object with the same id, far apart on the sky. Such objects are then withdrawn or merged, and their ids are claimed again.
- **Crowds on busy gateways.** In three nights, four cameras of 36 detectors visit the same stars. Two gateways have one thread for visits and are paused for about nine tenths of the time, so that they turn patches away.

There were eight nights of two minutes, and two of them expired their versions after 9 s. They had 89 faults and 24,658 acknowledged writes, of which 855 were sent again in doubt.
A rack was killed 10 times, paused 10 times, wiped 12 times and rolled back 10 times, always with the ledger's leader and a node drawn at random.
Members of the ledger were paused 29 times, two gateways were killed 10 times, and every process was killed 8 times. Each cluster was healthy at the end.

The nights shared six cores of a machine whose load average was over 100. So they judge answers and not waits, and had only about 15 to 45 writes a second.

## The result for each promise

Each held.

| promise | what was checked | how many |
|---|---|--:|
| P1, P13, P15, P19, P29, P413: answers are exact, and batches are durable and whole | searches, with 3,605,438 rows | 1,956 |
| | counts and SQL | 7,383 |
| | matches by a radius, by a column or with none | 1,308 |
| | reads of a back-up that was made under faults | 88 |
| Fresh, through any gateway | reads with no `at` | 9,814 |
| P8, P403, P411: a receipt's pairs are exact | tables of pairs, of which 1,940 were by a column | 11,254 |
| P30, P412: a key is safe to send again | later resends and look-ups | 407 |
| P410 to P412, P424, P425: calls act in the order of their versions | withdrawals | 1,442 |
| | upserts | 1,869 |
| | merges | 333 |
| | refusals that were true at some version during their call | 2,354 |
| P405: `Within` has the regions of its own version | tables in receipts | 8,272 |
| | queries | 139 |
| P442: a set of regions changes in one version | calls of `put_regions` | 837 |
| | lists of a set's names | 552 |
| P420, P421, P423: objects equal the replay | receipts | 16,579 |
| | searches of objects | 847 |
| P422, P423: no two objects have one id | acknowledged writes with contested ids | 1,421 |
| | true refusals of such ids | 1,772 |
| | visits whose new ids had to be above all earlier ones | 7,032 |
| P133, P414, P425: `follow` gives each change once | changes | 42,318 |
| P443: a full follower gets each change's rows and receipt | changes, among 3,250 timeouts | 1,696 |
| | tables of rows | 1,033 |
| | tables of pairs, regions and objects | 1,229 |
| P444: a patch that is turned away is stored once, and its sender sees no refusal | times that a patch was turned away | at least 192 |
| | visits in those nights | 11,896 |
| P430: a time gives the last version by then | reads at a time | 661 |
| P432: `retain` retracts nothing early, or over a minute late | retractions | 876 |
| | batches that were old enough to tell | 369 |

Two further nights tried only freshness, from eight processes, while the ledger's members and the gateways failed. There was no stale read in 5,221, under 37 faults.

## The checks can fail

Seventeen falsehoods were planted in each of three true records. The ten new ones include a level that is off by 0.00001, a region that is missing, a skipped change, a false `Conflict`, a second object with an id and rows that are stored twice.

One was missed once. It had fallen on the rows that a follower gets with a merge, and those were not compared with anything.
The replay now compares them with the kept object. That falsehood was then caught, and all eight records passed with the new comparison.

## The older checks

| check | result |
|---|---|
| the audit's night "old disks" | There was no violation under 10 faults. |
| the nights of crowds and of the survey, with seed 7 | There was no violation in 29,710 calls and 18 faults. |
| the night of changes | It held. On the earlier `d140e7b2` it failed once, because [its checker was wrong](1092-the-tests-that-changed.md#a-fault-test-that-was-wrong). It was played here with that checker unchanged. |
| an earlier independent checker, with cut links and failing disks | Its 2,191 checks held under 22 faults. It could not decide four reads. [Its rule for density](1092-the-tests-that-changed.md#the-earlier-checkers-rule-for-density) follows the manual. |

## What was not checked

- The Kafka commands (P186, P368), which rest on their tests with a mock broker. Only the `follow` that the publisher builds on was recorded.
- The new calls under cut links, full or stuck disks, or wrong clocks.
- Boxes, polygons and MOCs in a set, maps in `RING` order, regions of several rows, and the refusal of bad maps (P406).
- The rows that a follower gets for the changes that visits make to objects, whose keys begin with `from-`. Only their number was compared.
- A camera's real rate, a flood's backlog (P440, P441), and any promise about waits.
- Embedded stores, upgrades, HATS (P404), TAP, exports, ids after a restore (P426), and that space comes back (P415, P433).
- The other seven nights of `test_nights.py`, and any commit after `c2f384a8`.
