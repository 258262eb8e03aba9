# One queue for changes of objects and of rows

## The problem

A withdrawal or an upsert is void if a batch with any of its ids may have come since its look-up. In release 0.6, a call that had lost twice
[reserved its range of ids](0911-looking-up-rows-that-race.md). Six scripts showed three faults in that. A reservation was ended after two seconds
although its call was alive, it stayed for good if its call was dropped, and it had no queue. Besides, any hidden row made a look-up begin again.

Groups with objects already had [a queue with renewals](0610-a-long-turn-for-a-batch-that-comes-back.md).

## The options

Only the last was built, so the others have no numbers.

| option | why not, or why |
|---|---|
| Have the ledger compare the ids themselves, so that calls with different ids never meet | The ledger has only the range of a plain batch's ids. Every visit would have to carry them all |
| Renew the reservation, and give it a queue | The ledger refuses batches that meet a reservation, so each plain batch would need a place in the queue, at an entry each. It would also need level 2 |
| Hold a turn for the whole look-up | A million ids would hold up a live sender for ten seconds |
| **Mend the look-up, in a turn of the objects' queue** | No verdict depends on a turn, so it works at level 1, and a dead one can refuse nothing. A plain batch only waits for the turns that it finds |

## How it works

1. The first look-up, and the staging of its tombstones, take no turn.
2. The call waits for those of its own gateway whose ids overlap. It then mends its look-up if it must, and commits.
3. If it is overtaken, or meets a turn, it joins the ledger's queue. Batches that were under way already may still defeat it, but each only once.

To mend a look-up, the gateway searches the new batches, leaves out the ids that the later records list as withdrawn, and leaves out retracted batches.
Only new rows need new tombstones. That of a row which has gone can stay, because all that it can hide is an older row with an id that is being withdrawn anyway.
Once half of them are of that kind, all are staged afresh.

Others wait for a turn for two seconds, and as long again as its first look-up took, and four times as long as its last attempt. That is only a guard against a gateway
that renews its turn and gets nowhere. A call whose turn is ended queues again, with more time. One that twice needs over 30 s for a mending is refused.

## Numbers

These are from a less optimised build on two shared cores, so they show only the order of things.

| | |
|---|---|
| the longest wait of small upserts of other rows, while a million ids with three million rows were withdrawn | 0.5 s, of 15 s |
| the same, when they upserted the very rows that were being withdrawn | 1.8 s, of 18 s |
| the most changes that overtook one change, of 200 in a simulated race of eight senders, over 16 seeds | 31 |
| the same, while callers gave up and gateways were killed | 66 |
| the most that overtook a plain batch, in those two kinds of race | 20 and 57 |

My first bound for a plain batch was eight changes, one for each sender, and the simulation broke it. That count includes the changes which commit
while the batch is being routed and stored, and which it does not wait for. The test's bound is now the same for every kind of call.

## What it costs

Overlapping upserts commit one at a time, as they had to before. A catalog that has no withdrawals or upserts pays one look at an empty queue for each batch.

During a rolling upgrade, gateways of release 0.6 do not heed these turns. A stream of batches through them can keep out a withdrawal at a newer gateway,
which is refused after 100 attempts, so that its client tries another gateway. That ends when the last gateway has been upgraded.

A turn's range of ids is in the state at level 1 too. A checkpoint by release 0.6 drops it, which only lets batches pass until the next renewal.
