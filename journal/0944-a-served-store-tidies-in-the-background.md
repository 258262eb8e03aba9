# A served store tidies in the background

## The problem

`skyweave serve` kept up with fewer batches than PostgreSQL with Q3C, at a p99 of 500 ms ([0894](0894-troubles-and-the-camera-beside-q3c.md)). Its median was good, and its p99 was not.
It was the embedded store as a script uses it, in which the batch that finds a flush due waits for that. With 189 batches to a visit, that batch sets its visit's wait. Each batch also read the ledger's file twice, in turn with all the others, and that file took a tenth of the server's time.

## The changes

- A served store starts the same upkeep, and does not wait for it. Batches still wait if the disk or the memory for records is short, or if 256 entries have come since a flush began.
- Callers that want the ledger's latest position at once share one look at the file, as a cluster's gateways do. This holds for every embedded store.

## What it gained

The camera at 500 batches a second, without readers, had the server and the sender on four cores of a shared machine. Every answer was right.
The later builds also have the changes of [0940](0940-a-neighbours-log-is-seldom-needed.md) and [0943](0943-following-the-ledger-cheaply.md), and in the last two pairs a cheaper intake.

| the store was in; the load average | build | the server's ms for a batch | a visit's p50 and p99, ms |
|---|---|--:|--:|
| a shared disk; about 100 | before | 2.97 | 245, 1,065 |
| | after | 1.98 | 440, 1,354 |
| memory; about 45 | before | 2.13 | 165, 750 |
| | after | 1.47 | 146, 398 |
| memory; about 45 | before | 2.11 | 364, 1,451 |
| | after | 1.46 | 194, 455 |

The first pair ran a quarter of an hour apart, and its waits got worse. The others ran alternately. The comparison with Q3C has not been made again.
