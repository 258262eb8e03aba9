# A wide match moves the visit's rows, and not the catalog's

## The problem

Beyond the margin, the node of a left row fetched every segment of the cells around it, although nearly every row is far from any edge.
A match of 1,000 targets at 11" moved over two million rows between nodes, where one at 10" moved none.

## The design

The gateway sends each left row to every cell within reach, by the same code that finds margin copies. The cell matches it with home rows only, so each pair arises once.
For all pairs, that is the whole answer, and it streams.

Otherwise the answers meet on the gateway. Each cell answers as if it were the whole catalog, and adds the identities of both rows. One function sorts by left row, separation, id and identity, and chooses.
It serves groups, single batches, `batch=` and uploads.

- For the unmatched, each cell is asked for its nearest row or a row of nulls. A left row is unmatched if it has only nulls.
- For a mutual match, a cell has been sent every rival of its own rows. It gives its nearest row once, and once more if the two are mutual. The nearest of all is mutual if it came twice.

## Options that we did not build

- **Counting votes,** so that a row which went to one cell need not wait. That needs state for each row, and a second way to finish if the waiting rows outgrow memory.
  Holding everything is simpler. If the rows, their copies or the answers pass 32 MiB, no row has been sent yet, and the old way answers that round instead.
- **Letting nodes fetch a stored batch's segments from their neighbours.** That makes up to nine times the units. The gateway reads the rows back with a search instead, which costs a round trip,
  and takes care of regions, missing cells, log segments and changed columns.

The old way remains for a whole catalog on the left, for over a million left rows, for answers that are saved, for SQL's outer joins, and for a mutual match with a region or missing cells, whose rivals are not all spread.

A survey for a partial answer is unchanged, so a spread match must need no segment that the survey did not look for. Cells are therefore put to the survey's own test of distance,
and a log segment at the far side of a neighbouring cell is left out.

## What it gained

Ten local nodes held six million rows in 768 cells. Each figure is the mean of six matches of 1,000 new targets all over the sky, and the ranges are over three such runs each of all pairs and the nearest.
All processes shared three cores of a busy machine, at opt-level 1.

| | radius | ms on nodes | ms on gateways | wait in ms | rows fetched |
|---|--:|--:|--:|--:|--:|
| before | 10" | 38 to 93 | 18 to 30 | 31 to 71 | 0 |
| before | 11" | 767 to 1,565 | 47 to 70 | 317 to 608 | 2.2 to 4.6 million |
| after | 10" | 48 to 67 | 18 to 30 | 39 to 54 | 0 |
| after | 11" | 40 to 68 | 42 to 48 | 58 to 71 | 0 |

In processor time, 11" cost 12 times as much as 10", and now costs 1.24 times. In waiting it was 7.6 times, and is 1.39, which misses the target of 1.3.

All that is left is on the gateway. It cuts the upload into hundreds of segments, searches them, and cuts the rows again. A profile shows no single cause, only twice the allocations and look-ups.
To spread an upload straight from its sorted runs would remove that.
