# A radius for each galaxy

## The problem

A broker looks for an alert's host within a few times each galaxy's size, which runs from an arcsecond to the ten degrees of the Large Magellanic Cloud. One radius for all either misses hosts or finds thousands of false ones.
SQL could already do it, but a receipt could not.

The join has classes of rows by their reach, and a plan lists the few rows that reach far. What it lacked was those rows: the ledger keeps them only for a catalog's declared errors and motions.

## Options

| option | verdict |
|---|---|
| Declare the column when the catalog is made, so that the ledger keeps its extremes | The fastest, but a stored catalog could not be used, nor two columns of one |
| Scout the column for each receipt, as a statement does | About 66 ms of processor time for each batch, at two million galaxies, and every node must answer |
| **Scout it once on each gateway, and afterwards only the rows that are new** | Chosen. A summary that covers too many rows is still true, so only a retraction makes it start again |

The scout uses the match's filters on the right side. So `where` can leave out a row whose radius is too large, and the refusal comes before the batch is stored.

Ranking by separation over radius needed no new search. The heap of the nearest is given that ratio in place of the separation, and the winners' true separations are measured again afterwards.
Where the answers of several cells meet, the radius travels as one more column.

## What it costs

Batches of 10,000 alerts were matched with two million galaxies for their three nearest, in an embedded store built by `make quick`, on four cores of a busy machine. The radii had a long tail from 5".
The cases took turns, 16 times each. These are milliseconds of processor time for the whole ingest.

| match | first batch | median of the rest | worst of the rest |
|---|--:|--:|--:|
| none | 12 | 11.0 | 12.6 |
| a fixed 30" | 20 | 17.2 | 19.7 |
| each galaxy's own | 82 | 15.5 | 19.2 |
| the same, with one of 10 degrees elsewhere | 82 | 15.9 | 19.6 |
| the same, with the batch inside it | 22 | 19.0 | 22.8 |

The last case shared its catalog with the one before, and so did not scout.

## What is left

- A large visit is not matched by the nodes as it is staged, because a galaxy can reach it from beyond any margin. Its pairs are found after the commit.
- Rows that move are refused. The ledger lists the fast rows and the scout the large ones, and a row that is both would be covered by neither list.
- `sky.match` scouts each time. Sharing the receipts' summary would let a slow query hold up a visit.
- The simulation does not ask for such matches yet.

## A published HATS catalog

A match of a table with a HATS catalog now leaves out the partitions that none of the table's rows can reach, by the code that did so for a region. For 200 targets in one field and two million rows in 192 partitions on a disk,
it read 0.7 MB in 0.06 to 0.07 s of processor time. The same match read 47.6 MB in 0.64 to 1.34 s with `keep="both"`, which needs every partition, as all matches did before.
Every footer is still read, which will cost most over HTTP, and `search` and SQL still read every partition. We did not time LSDB beside it.
