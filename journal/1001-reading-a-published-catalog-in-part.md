# A published HATS catalog is opened only where it is needed

## The problem

A match had [learnt to skip far partitions](0901-a-radius-for-each-galaxy.md#a-published-hats-catalog), but three things still touched all of them. Opening a catalog read every footer, which takes about eight requests each over HTTP.
A guessed column of ids was read whole, to check the guess. And `search` refused a path, while SQL sent every row. Gaia has about 3,900 partitions, so one cone would have made some 30,000 requests.

## The options

1. **Open every footer, but more at once.** The cost still grows with the survey, and not with the question.
2. **Read `_metadata`,** which has all the footers in one file. It is optional, and for a wide survey it has hundreds of megabytes.
3. **Let the first partition stand for the columns of all,** and open the others when they are read. We chose this, for servers only. On a disk the footers are cheap, and they notice half a download.

Its price is that a call is planned before most footers have been seen. So a partition that turns out to have other types, units or remarks is refused, where a folder would have been reconciled.
If the first partition has a column with no type, because all its values are missing, every partition is opened as before. The count of rows can be checked only when all are read.

Guessed ids are checked among the partitions that the match reads. If they repeat there, the rows are numbered, and then all must be read.

For SQL the gateway looks at the plan as it was written, and tells the client a region for each place that reads the table. Only a filter that stands on the table, or on an inner join of it, counts.
If any place has none, as under a `LIMIT` or in a second reference, everything is sent. The optimised plan would find more cases, but by then a table's readings may have been merged or dropped, and it is harder to see that none was missed.

## The figures

Six million rows in 192 partitions, 351 MB in all, were served over loopback by a Python server. The build was the quick one, the machine was busy, and the process had priority.
Each call was made four times in turn, opening included, and both tools gave the same number of rows. The times are the first and then the other three.

| | seconds | MB | requests |
|---|---|--:|--:|
| a cone of 1 degree, by `search` | 0.13; 0.07 to 0.10 | 1.7 | 35 |
| the same by SQL | 0.13; 0.07 to 0.10 | 1.7 | 35 |
| the same by the command | 0.13; 0.10 to 0.13 | 1.7 | 35 |
| the same in LSDB 0.11 | 1.47; 0.11 to 0.12 | 1.9 | 25 |
| 200 targets in that field | 0.14; 0.08 to 0.12 | 1.7 | 35 |
| the same in LSDB | 13.6; 1.9 | 1.9 | 26 |
| a statement that needs every partition, as all did before | 10.7, once | 344 | 3,374 |

We make more requests than LSDB, and each on a new connection. On a distant server that may cost us the cone, which was not measured.
