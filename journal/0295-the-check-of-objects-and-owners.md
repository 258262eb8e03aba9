# An independent check of objects, owners, motion and the nodes' flush

Someone who wrote none of this work added its promises to [the list](../tests/promises.md), from the documents, and then recorded what clients sent and got while processes failed.
**No row was lost. The nights found one wrong answer, which is fixed in `74587b0d`. Every night that was then played on that commit held, but there was time for only a few.**
The later change to folding the ledger's log, `24d6a6a3`, was in no night. One silently short receipt, which a reviewer found, is still open and breaks P169.

## The new night

In [the survey](../tests/audit/survey), each of eight clients is a process with its own token and its own file of calls.

- Three senders submit crowds of small batches with `associate`, and now and then one of 1,100 rows. New sources appear as the versions rise, so all three race to found the same objects.
  The sources lie along the edges of base cells and round the pole. The senders add columns, retract batches, repeat old keys and send other rows under used keys.
  Each receipt has a self-match, and a match within 4 sigma with stars that have moved, some by minutes of arc.
- A reader asks for rows, light curves, objects, self-matches, outer matches and moving matches, mostly where rows have just come. Three questions in ten are about a past version.
- An owner creates, shares, unshares and drops a private table, over and over. Three more processes look for it, as the owner, a guest and a stranger.

The truth is a replay of the acknowledged batches in the order of their versions, with a k-d tree. A test puts 19 falsehoods into an embedded store's answers, and tries nine
moments in the private table's life. The checker catches each. That test takes seconds. The night itself is played only by `make audit`.

The processes first shared a `multiprocessing.Event`. When one was killed while waiting on it, setting it hung for ever, so they now share plain values with no lock.
One weakness remains. A sender collects its receipts in order, so it may note one later than it came, which makes the check of freshness a little lenient.

## The wrong answer

`detections@objects` ran ahead of `detections`. All the new objects of a group took one version, before the group's first batch. So at a batch's own version there were
objects that only later batches had founded, and a receipt that was matched with the objects had pairs with them. The ids, and reads of the latest version, were right.

The simulation had missed it because its model gave the objects that same version. The night met it only twice in five plays, since it takes a question about the middle of a group.
It needs no fault. Of 300 batches of one row, submitted at once to an embedded store, 288 had a wrong receipt or count on `9183c3ca`. None had on `74587b0d`,
where each batch's objects take the version before its own. That version is no batch's, and whoever asks for it by number sees those objects without their detections.

A reviewer found four more faults by reading, which no night would have met. Their scripts were run again on `74587b0d`.

| fault | on `74587b0d` |
|---|---|
| A self-match at the left row's epoch lost pairs that are near only one way round | fixed |
| A prior's density was wrong for a HATS catalog in a region | fixed |
| A saved result was not moved by `at_epoch` | refused, with a remedy |
| `epoch=` names a column that the catalog's first batch had but did not declare. The batch is accepted, but its receipt moves nothing | **open:** 0 pairs for 1. [The documents were then changed](bugs/late_epoch_moves_nothing.md) to say so, but P169 keeps its wording, because no promise is softened |

## Results

The machine has 32 cores, and other work kept its load average between 30 and 370. The builds had assertions and little optimisation.
The data was in memory, but for the two nights that had [failed last time](0190-the-check-of-the-new-ledger.md), which used the disk and their old seeds.

| build | night | seed | calls | faults | result |
|---|---|--:|--:|--:|---|
| `f6b72b43` | `survey` | 295002 | 13,571 | 9 | held |
| `f6b72b43` | `survey and cuts` | 295002 | 14,830 | 6 | **failed:** one answer had an object too early |
| the nodes' flush, before it was merged | `survey` | 295003 | 15,579 | 9 | held |
| the same | `survey and cuts` | 295003 | 13,676 | 6 | held |
| `9183c3ca` | `survey` | 295101 | 13,236 | 9 | **failed** in the same way |
| `9183c3ca` | `changes` | 295102 | 985 | 8 | held |
| `9183c3ca` | `crowds` | 295103 | 15,265 | 9 | held |
| `9183c3ca` | `direct: five racks` | 295104 | 4,675 | 17 | held |
| `9183c3ca` | `partitions 1` | 190821 | | | stopped after eight minutes to free the processor, and not checked |
| `9183c3ca` | `damage and change` | 190822 | 9,737 | 13 | held, with health back within 4 s |
| `74587b0d` | `survey` | 295101 | 16,772 | 9 | held |
| `74587b0d` | `partitions 1` | 190821 | 11,710 | 10 | held |
| `74587b0d` | `rough: small visits` | 295108 | 10,777 | 1 | held |
| `74587b0d` | `crowds` | 295109 | 15,579 | 9 | held |

The last survey checked 10,505 batches, 72,739 object ids, 563,530 pairs in receipts, 1,030 receipts of old keys and 1,116 answers. The stranger looked 595 times and saw nothing.

The two old seeds passed at a load average of about 30 to 75, where they had failed at 300 and over 2,000. That fits starvation as the cause, but it does not show that they
would pass on such a machine now. So P60, P65 and P70 are still not shown to hold.

## Not checked

On the merged builds, nobody played `survey and cuts`, `crowds and cuts`, the other two nights of partitions, `outages`, `old disks`, `empty disks`, full or failing disks, expiry,
back-ups, floods, strangers, the other rough nights, the web's night, a replaced machine or an upgrade as a part of this check. Nor did it run any seeds of the simulation.
No night overloads a gateway on purpose with small batches, fills a quota, or asks for probabilities.
