# What a starved machine showed

## The problem

Two runs of all the tests failed in the audit, with a load of 200 to 300 on 32 cores. No answer was wrong. But six calls
that had 60 s, under faults that they are promised to outlast, did not succeed. The records and logs were kept.

| the call | the cause | the cure |
|---|---|---|
| A retraction of a key that was never used ended in doubt | One attempt went to a paused gateway. The next was told `NotFound`, but that does not show that the first did nothing: it might have given up a load | The client first **rehearses** a change, which is a read. Only what would succeed is ever attempted |
| A save of 388,000 rows took over 60 s | While visits came, each node took its writes one at a time, and rested as long as each took. Those were 186 small writes, each waiting for a busy disk's sync. Copies that were slow for that reason were then raced by more copies | Writes are [paced by their size](0045-the-crowded-nights-stalls.md), four are copied at once, and a busy node is not raced for 10 s |
| Four statements with a radius of 30" took over 60 s | Probably this: a wide match fetched each segment in a call of its own, and a night leaves thousands of tiny ones | One call to each holder, for up to 100,000 rows |

| on a small cluster, old and new in turn | before | after |
|---|---|---|
| that save, beside visits and four writers that sync, s | 2.7 to 3.7 | 0.6 to 0.9 |
| a wide match with six small batches, processor s on the nodes | 1.7 to 3.1 | 0.4 to 1.3 |

The save was timed with the first form of its cure, in which writes under 1 MiB did not rest at all.

An earlier failure had a like cause. An ingest's retries were to stop at nine tenths of its timeout, but that was counted from its
first fault. After a slow first round, the last could begin too late to hear its verdict, and a refusal became a doubt.

The next full run, on a less crowded machine, found one more. A sender tells of the last version that it knows, so that a late attempt cannot
bring back a catalog that was dropped. If it is refused for that, it learns a newer one, but only once none of its attempts is in doubt. With a
gateway dead or paused one always was, and a visit was refused 146 times, until its timeout. The ledger can see whether the dropped catalog ever
took that key. If it did not, [its refusal](../crates/ledger/src/state.rs) is now a verdict on all those attempts. If it did, or has been forgotten, the doubt is real and stays.
So it does for a part of a bulk load.

My first form of that cure was unsafe, as a review showed. The old attempts were still running, and a late `NotFound` from one could end the call
while the new one committed. An attempt that has been written off now has no say.

## Other ways, not taken

- Treating every `NotFound` as final, as was done for drops. It is wrong for a load that the first attempt gave up.
- Remembering the keys of such loads in the ledger. They would have to be kept for ever to be of use.

## Why the machine was so full

The audit's seven nights were being played **twice at once**. Two files of tests use them, and since the tests were spread over
workers, only one of those files had been kept to the nights' own worker. Both now are. No night's limits, load or seed changed.

## A false alarm

After all this, a new seed of the audit reported 259 violations, with rows missing. A drop had rightly been refused while every process was down, and
the workload had gone on as if the catalog were new. With those nine calls given to the old catalog, the same record has none. The workload
now drops again. A drop that ends in doubt could still mislead its checker, which does not expect the name to be used afterwards.

## Wrong guesses

I took the slow save for starved low threads. But the same query was counted in 0.1 to 0.3 s where its save took 3, which left only the writes.
