# Regions in a receipt

## The problem

A broker tests each batch against its users' watch regions, and gives each alert its credible level in the active gravitational-wave maps.
A receipt could do neither. A study of brokers' needs had timed the ways round, for 10,000 alerts and 100 maps: 1.6 s by one search for each map, and 40 s as a join in SQL, against mocpy's 0.16 s.

## Where a set is kept

| option | cost |
|---|---|
| A new kind of object in the ledger | A map is 300 kB, and every gateway and member holds the whole ledger. Versions, owners, back-ups and withdrawals would all be written again |
| A row for each pixel, in the cell where it lies, so that the nodes match it | 100 maps are 2 million rows, and one large pixel spans thousands of cells. Replacing a map needs 19,200 tombstones |
| **An ordinary catalog with a row for each region** | Each gateway reads the whole set, and again after each change |

Only the last was built. It needed no new entry, request or rule of the ledger. `put_regions` is an upsert, and the client computes the credible levels, so no server reads FITS.

A row may have 8 MiB, and a flat map of NSIDE 256 whose pixels all differ takes 13 MB. Levels as 32-bit floats would only have moved that limit, and would differ from NumPy's in the eighth digit.
So a large region has several rows with one id, which an upsert allows only in a set. A withdrawal took every row with an id already.

Neighbouring pixels of one level are stored as one step. That is why flat maps cost little in practice: a published multi-order map, flattened to the 50 million pixels of NSIDE 2048, is still one row.

## Finding the regions that hold a row

Each region is covered by up to 16 cells, or 256 for a map, and a row looks its own cell up in each order that some cover uses. A single grid was not built, because no one order suits both a cone of an arcsecond and half the sky.
A gateway keeps only the pixels up to the level that was asked for, so one index serves one level.

Processor time for 10,000 rows against cones of 0.1 degrees, in an embedded store:

| cones | the first match, which builds the index | later matches |
|--:|--:|--:|
| 100 | 20 ms | 8 to 12 ms |
| 10,000 | 325 ms | 14 to 18 ms |
| 100,000 | 3,056 ms | 21 to 24 ms |

The index is kept under the version of the set's last change *at the batch's version*. Keeping it under the batch's own version, as the radii of galaxies are kept once they have changed,
would have read the set again for every old receipt.

## Beside mocpy

`python -m bench.regions` matches 10,000 alerts with 100 maps of 19,200 pixels, nine times with new alerts, in turn with mocpy's `contains_lonlat` on ready 90% contours. All the pairs agreed.
These are medians of one run each, of the `quick` build on a machine that was full, so trust the processor time more than the wait.

| milliseconds: wait, and processor time | made maps, four cores | three published maps in turn, one core |
|---|--:|--:|
| mocpy | 75, 75 | 84, 84 |
| `sky.match` | 18, 18 | 13, 13 |
| `ingest` with its receipt, which also stores and syncs the alerts | 46, 24 | 35, 18 |
| the first `sky.match`, which reads the set (wait) | 134 | 122 |
| `put_regions`, and mocpy's making of the contours (waits) | 810 and 571 | 982 and 1,196 |

## Beside healpy

Levels were compared with healpy's `ang2pix` and a sum in NumPy, at 100,000 to 200,000 places for each map, with RA 0 and both poles among them. The maps were three multi-order maps of LIGO's, from
mocpy's and Lasair's repositories; one of those flattened to NSIDE 512 in both orderings and gzipped; and noise at NSIDE 1024 in both orderings. No level differed by more than 3e-13, except at places that are
exactly on the edge of a pixel, such as (45, 0) and (90, 30). There healpy and the library under both mocpy and our keys choose different neighbours. We keep our keys' choice, so that a MOC holds the same rows here as in `region=`.

## Under a broker's load

`skyweave bench broker --local-nodes 5 --scale 0.05 --seconds 10` was run with and without `--maps-and-hosts`, in turn, on four seeds. It was the `quick` build on eight cores of a machine with a load of 110 to 300, so the waits are only a hint.
All 100 maps lie on the run's four fields, so an alert is in about 23 of them, which is far more than on a real night. Every answer was right.

| | p99 in ms, by seed | gateways' processor time for a batch | rows of answers |
|---|---|---|--:|
| with maps and hosts | 2,203, 223, 351, 225 | 25 to 30 ms | 2 million |
| without | 58, 144, 87, 58 | 17 to 19 ms | 80,000 to 150,000 |

In all four runs with maps, the worst wait fell in the first quarter or within 3 ms of it, when each gateway first reads the set. The first run missed the target of 500 ms in every quarter, and its cause was not found.
The two new tables were not timed apart.

## Wrong guesses

- Every flat map was expected to have a column `PROB`. Both IceCube maps in Lasair's repository have only healpy's default name, `T`, and were refused. They are read now.
- The first comparison with healpy showed errors of 1e-9 and more all over the sky. The script had made healpy write 32-bit floats, and compared with the 64-bit originals.

## What is left

A change to one region makes each gateway read the whole set again, which is 30 MB for 100 maps, and the batches that ask for it wait. Reading only the rows of later versions, and dropping the names that they replace, would end that.
