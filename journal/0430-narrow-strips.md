# A match reads strips of 32 rows

## The problem

A visit to the bulge has one row for about 220 optical ones, and for about 77 infrared ones. [Nearly every strip of 256 rows had one that it wanted](0321-few-rows-against-many.md), so a node checked all the keys, positions and ids of the field.
Each search among those keys also waited for memory several times in a row.

We profiled nine of 100 real machines in their four busiest seconds. Checksums took 17% of the threads of visits, and seeking keys 13%. The mean machine waited for its disk under 1% of the time.
On 18 local nodes that held a circle of 0.8 degrees in the bulge at full density, matching took 55% of those threads.

The least that a match can read is a line or two of the processor's cache in each of four columns, which is about 400 bytes for each row of the visit. It read 7,000 of the optical catalog.

## What we built

- A strip of plain numbers has 32 rows. Its checksum is in the file, because there are too many to keep in memory. It starts from the strip's number and a seed in the column's index, so a misplaced strip is still damage.
- The index of a column of keys has the first key of each strip. A match chooses its strips from those, before it touches the column.
- All the strips are then known in advance, so memory is asked for each 16 turns before it is read.
- If only ids and positions are wanted, the strips are joined as they are. If other columns are wanted, single rows are picked from them, as before.

The checksums and first keys add 0.7 bytes to a row.

## What each part gained

One thread matched left rows at 1" with each of 40 segments of 150,000 rows, at the bulge's density. The ways took turns seven times, on a busy machine.
These are median nanoseconds for a left row, checksums included.

| stored rows for each left row | 16 | 32 | 48 | 77 | 128 | 220 | 1,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| whole columns in place, which was the way below 256 | 267 | 276 | 365 | 499 | 867 | 1,202 | 3,435 |
| single rows, picked from strips | 426 | 353 | 413 | 449 | 582 | 689 | 1,053 |
| whole strips | 298 | 263 | 305 | 349 | 524 | 663 | 989 |

So strips are used from a ratio of 32. That table asked for memory 8 strips ahead. A later run, which can be compared only with itself, varied that.

| stored rows for each left row | 77 | 220 | 1,000 |
|---|--:|--:|--:|
| nothing asked for ahead | 479 | 786 | 1,280 |
| a byte of every strip read first, in a loop of its own | 498 | 781 | 1,214 |
| 4 strips ahead | 326 | 448 | 841 |
| 8 | 279 | 374 | 735 |
| **16** | 260 | 351 | 715 |
| 48 | 267 | 360 | 700 |

**Prefetching halves the time, and reading a byte ahead gains nothing.** That is probably why the earlier strips of 64 disappointed.

On the 18 nodes, the first night after the load cost them 204 and 185 ms a visit before, and 146 and 144 with single rows picked from strips. A visit had 32,000 rows on average.
A second night, under a profiler, cost 185 before and 182 after. Other work on the machine and the timing of merges move these totals that much, so shares of one profile are a better guide.
Matching took 1.21 times as long as all the other work of the visits' threads before, and 0.50 and 0.64 times in two profiles after. Those two nights also had queries, on other threads.

The finished build then took 173 and 153 ms in two nights, with every answer checked. The build before this work took 218 and 190 straight afterwards. Other changes had also been made between those builds.

## What it costs

Writing takes eight times as many checksums. In a thin sky, where strips gain nothing, checksums rose from 2.3 to 3.4% of the nodes' time for large visits.
Gaia's bright stars take 1.24 times their size as Parquet, where they took 1.22.

## What went wrong on the way

- **Many units picked from the same segment.** A query of tonight's detections has a unit for each visit, and each copied its own strips. Choosing and reading right rows took 32% of the queries' time.
  A unit now judges by all the left rows that are still to come, and that share fell to 5%.
- **A read of strips did not tell the disk what it would need,** as a read of whole columns does. Asking the kernel whether it has every page of a column took 7.5% of the matching. Now it is asked about one page, which hardly shows.
  A column that is only partly in memory may then be read by page faults. We did not time that.

## Counts of dense fields are no cheaper

A count at 2" in the bulge takes 45 to 60 ns for each probing row. We tried adding up its sure pairs in vector lanes, without making masks of bits.
That took 50 to 61 ns, and showed no gain in thinner fields or at 20" either. It is on the branch `counts-in-lanes`.
