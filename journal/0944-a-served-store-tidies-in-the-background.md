# A served store tidies in the background

## The problem

`skyweave serve` kept up with fewer batches than PostgreSQL with Q3C, at a p99 of 500 ms ([0894](0894-troubles-and-the-camera-beside-q3c.md)). Its median was good, and its p99 was not.
It was the embedded store as a script uses it, in which the batch that finds a flush due waits for that. With 189 batches to a visit, that batch sets its visit's wait. Each batch also read the ledger's file twice, in turn with all the others, and that file took a tenth of the server's time.

## The changes

- A served store starts the same upkeep, and does not wait for it. Batches still wait if the disk or the memory for records is short, or if 256 entries have come since a flush began.
- Callers that want the ledger's latest position at once share one look at the file, as a cluster's gateways do. This holds for every embedded store.

## What it gained

The camera at 500 batches a second, without readers, had the server and the sender on four cores of a machine whose load average was about 100. There was one run of each, and every answer was right.
The second build also has the changes of [0940](0940-a-neighbours-log-is-seldom-needed.md) and [0943](0943-following-the-ledger-cheaply.md).

| | before | after |
|---|--:|--:|
| the server's time for a batch, ms | 2.97 | 1.98 |
| a visit's p50 and p99, ms | 245, 1,065 | 440, 1,354 |
| a batch's p99, ms | 471 | 1,267 |

The waits were worse, but other work decided them on that machine. So this shows no gain in the p99, and the comparison with Q3C has to be made again on a quiet one.
