# Looking up rows that race

## The problem

A user names ids, and [a tombstone](0910-hiding-rows-with-tombstones.md) needs a position. So the gateway must first find the rows, anywhere on the sky, and other calls go on meanwhile.
Racing calls must act as if they had come one at a time.

## The choice

The look-up is an ordinary search, which the segments' tables of ids answer. The commit says at which version it looked, and for which range of ids. The ledger voids it if a batch
has come since whose range overlaps, or if a batch that had any of the rows has been retracted. The gateway then looks again, and only at the new rows if none has gone.

A range is all that the ledger knows of a batch's ids, and ids of text have none. So a busy catalog could keep a withdrawal out for ever.

| option | what goes wrong |
|---|---|
| A filter of each batch's ids in the ledger | Every batch pays for it, on every gateway |
| Tombstones without positions | Every read of any cell must apply all of them, and no count is known |
| A lock for every withdrawal | One more entry each time, and batches wait where nothing raced |
| **A reservation of the range, after two defeats** | Batches in that range wait for one look-up. Anyone may end it after 2 s, for no answer depends on it |

Only the last was built.

## What it costs

Five nodes ran as processes of the `quick` profile, on a machine whose load was about 100, so the times are rough. The catalog had 4 million rows in 192 cells, with ids in no order.
Each figure is one run.

| | |
|---|---|
| values read to withdraw 1,000 ids | 5,005, in 0.04 s. A search of all rows reads 20 million |
| an upsert of one row | 0.04 s, as the median of 20 |
| a million integers withdrawn, or upserted | 5.7 s and 5.8 s |
| the same with text, in a catalog of a million rows | 11 s and 9.4 s |
| a match of 200,000 rows: before, with 1,000 rows hidden, with a million | 0.08, 0.07 and 0.14 s, as the best of three |
| the nodes' packs after all those, and 40 s after the versions had expired | 2.0 GB and 0.41 GB, for the 3 million rows that were left |

## What we guessed wrong

The ids first went to the nodes as a condition in DataFusion's encoding, in four searches at once. A million then took 25 s, or 35 s as text. Each request for a few cells has the whole
condition, and a node keeps only the task that it compiled last, so they spent their time decoding literals. The ids now travel as the list that the ledger keeps, one search at a time.
