# The commit decides whether an alert is new

## The problem

The consumer of Kafka looked for its alerts in the catalog, stored the rest, and took repeats back afterwards ([1070](1070-where-a-consumer-of-kafka-is.md)).
An independent tester showed seven ways in which that stored an alert twice, counted it twice in its object, or brought back one that had been withdrawn.
They have two causes. Nothing tied the look to the commit. And the look saw only the rows that the catalog shows, so reading a partition again was not safe, though the whole design rested on that.

## The rule

An alert is known by its id and its position. It is stored only if its catalog has never had it. Three checks divide the past between them.

| when the catalog got the alert | who finds it |
|---|---|
| before the look, and it is still there | the consumer's match, as before |
| after the look | the ledger, which voids the commit. The consumer looks again |
| before the look, and it has been withdrawn or retracted | the gateway, which refuses the batch and names the rows. The consumer leaves those out |

The last two use a hash of each row's id and position, which the batch's record keeps from level 2 on. The ledger also voids a commit whose look was at a version that a restore has lost, was before the catalog had its name, or is older than the records that have been filed.
The taking back is gone, and so are the locks between a consumer's threads.

At level 1, and with a gateway of release 0.6, the consumer's look goes through the rule for [files without a key](0690-a-look-holds-until-the-commit.md), with a hash of every row. That keeps rivals apart unless 131,072 alerts are stored between a look and its commit.

Rows of other senders, and alerts from level 1, have no hashes in their records. The gateway reads those from the nodes, hidden or not, while the nodes have them. After an expiry it still has the ids of each withdrawal.
Of a retracted batch of that kind nothing is left but the range of its ids, so its alerts can return. No later release can mend that.

## The options for what was taken out

| option | why not |
|---|---|
| Look at earlier versions | An expiry ends that |
| Keep only the ids | A survey that sends a retracted alert again with a corrected position would lose it silently |
| The range of ids and the footprint of a retracted batch | It would pass over new alerts |
| A second catalog, which the consumer fills with every id and position | It needs no Rust, and has an index by position. But it doubles the looks and the commits, users would see it, a drop or a rename would leave it behind, and it would know nothing of what release 0.6 stored |
| The gateway drops the rows, and stores the rest | The stored batch would differ from the one that was sent, so sending it again under its key would be a conflict |
| **Hashes in the batch's record** | Chosen. Records already last as long as their catalog, and are filed, repaired and backed up |

Only the last was built.

## What it costs

Each alert adds about 13 bytes to its entry, and 8 to its record for good. A catalog that has never lost a row reads no record. Otherwise the gateway reads the records of the batches that have lost rows and whose ids overlap those of the new batch.
Surveys' ids rise with time, so that is usually none. With ids of text, or random ones, it is all of them for each batch, and under a retention that grows without a bound. An index of the hashes would mend that.

A consumer's batch no longer goes straight to the nodes, because the gateway must see its rows. Only a batch without objects, of a thousand alerts or more, used to.

A listing of batches reads their records whole. A page of 1,000 batches of 10,000 alerts each, as a backlog in one partition gives, is then 80 MB.

We ran `bench.streams` at 3,000 alerts a second, on four cores of a crowded machine and with builds that were not optimised for timing. **8,000 a second has not been tried again.** No run made a mistake.

| microseconds of processor time for each alert, on the same servers | consumers | publisher | cluster |
|---|--:|--:|--:|
| the commands of release 0.6 | 112, 112 | 142, 153 | 1,195, 1,278 |
| the new commands | 136, 137 | 163, 155 | 1,275, 1,227 |
| the same, with a plain commit | 146, 134 | 177, 158 | 1,315, 1,247 |

So the store's checks cost nothing that we could measure, and the consumers take up to a fifth more.
We first compared whole builds, and the cluster then seemed a third dearer. That was so with the old commands too, and in the ledger's members, so we put it down to how the two were built.
