# The join

## The problem

Segments are sorted by HEALPix key, because that is what makes a cell a range and a split free. The
usual fast kernels want something else: zones want rows by declination and RA, and a tree must be
built. A visit probes a cell of 500,000 rows with a few hundred, so any preparation for each query
would be the whole cost.

## The options

1. **Windows of keys.** A key interleaves two coordinates, and a step on the sphere moves neither by
   more than a known factor. So a row's partners lie in a square whose corners are a few integer
   operations away, and a sweep finds the rows in it. Positions are read only for candidates.
2. **Zones.** Bands of declination, swept along RA. The version measured cannot cross RA 0 or come
   near a pole, which flatters it.
3. **A k-d tree** on unit vectors, as SciPy and LSDB use.

Commit `628ab06` has all three and the program that times them. One AMD EPYC core, a cell of
500,000 rows, 70% of probes with a counterpart; milliseconds, the median of six runs (each itself a
median of seven), and the worst run in brackets. All three found the same number of pairs.

| rows/deg² | dec | probes | radius | pairs | windows | zones: sort + sweep | tree: build + search |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 5,000 | -29 | 175,000 | 1" | 122,700 | **7.2** (7.3) | 48 + 23 | 131 + 156 |
| 5,000 | 65 | 175,000 | 1" | 122,723 | **7.9** (8.8) | 49 + 23 | 127 + 160 |
| 5M | -29 | 175,000 | 1" | 335,149 | **35** (36) | 48 + 29 | 129 + 210 |
| 5M | 65 | 175,000 | 1" | 334,075 | **51** (54) | 48 + 28 | 126 + 210 |
| 5M | -29 | 2,000 | 1" | 3,735 | **0.53** (0.56) | 26 + 1.25 | 128 + 2.9 |
| 100,000 | -29 | 175,000 | 30" | 3.9M | **275** (279) | 33 + 251 | 128 + 580 |

## The choice

Windows. They win every row of the table once preparation is counted, and a visit by 50 times.

They do not win everything. If segments were *stored* in zone order, the sweep alone would be 1.2
times faster in the bulge and 1.8 times in an equally dense polar field, where our square has 2.8
times the circle's area. That would cost 3 times on the ordinary sky, 2.4 times on a visit, a zone
height fixed at ingest, and the free split.

The tree stays, for crowds. Two piles of a million rows, 1.2" apart, fill each other's windows with
10¹² candidates and no pairs. The join counts the candidates that it wastes, and builds a tree once
they have cost as much as the tree would. The tree treats a pile as one spot.

## Nearest neighbours

A row's neighbours in key order bound the distance of its k nearest, so the window shrinks to that
bound before anything is enumerated. A radius of 3,600" then costs about what 1" does.

## Wrong guesses

- *That windows would cost about 20 ns a probe at any density.* It is 41 ns on a thin sky and 200 ns
  in the bulge. There, many rows lie between a window's corner keys without being inside it, and the
  window has to be cut in two again and again. That is the next thing to tune.
- *That the tree made every crowd cheap.* A pile that **probes** a dense crowd repeated one hard
  search for each of its rows. A test with 300,000 rows a side found it; a pile now searches once.
- *That unit vectors were the natural test of separation.* They round before they subtract, so two
  neighbours mirrored about a row would not tie, and "ties go to the smaller id" would depend on
  rounding. The haversine formula subtracts first.
