# What a table says of its positions is heeded

## The problem

Trying the product on archives' files showed matches that ended well with no pairs, or with wrong ones. Positions were chosen by
name alone, and only a `unit` or a `COOSYS` could stop them from being taken for ICRS degrees. So these all passed without a word:
an `ra` in hours beside an `ra_deg`, columns called `RA_hours`, `ra_rad`, `GLON` or `RAB1950`, galactic UCDs, a `#Coosys` line, the whole sky in hours,
a field's centre called `ra` beside the position marked `meta.main`, an RA of -999, and a HATS catalog in a bucket, whose properties were never read.

## The design

- `batch/src/names/guess.rs` chooses the columns: the main UCD, then usual names, then a lone pair of plain UCDs.
- `batch/src/doubts.rs` judges them. It is part of `Intake`, which every way in already passes, on the gateway.
- The options `unit` and `frame` only label the columns as if the file had declared that, and the existing conversion does the rest.
  So the gateway has one source of truth, the schema, and the wire protocol did not change.

## What was weighed

**Convert by name, or refuse?** Converting `ra_rad` is friendlier, and was the first plan. But VizieR serves Hipparcos' `RArad` in degrees, and our own
answers keep a converted column's name, so through a CSV it would be converted twice. A name is therefore only a reason to refuse. A declared unit wins over it.

**Convert frames?** No. A column called `GLON` that held RA would mislead in every later answer, and FK4 needs an epoch. astropy does it properly.

**Where to judge ranges.** On the client it would cost a further pass, miss xMatch, and need to know whether the catalog exists. The gateway
sees every row anyway and knows a first batch from an append or a part. The scan stops at the first RA beyond 24, so most tables pay for a few rows of each chunk.

**Which ranges.** "RA never passes 24" alone is wrong: the first thousand rows of a catalog that is sorted by RA reach from pole to pole within 3 degrees.
"Within 2π by ±π/2" is wrong too: that is any small field near RA 3, dec 0. So the rows must also *fill* the circle. For hours that is 90%, because the Messier catalog fills 94.7%.
For radians it is 96%, because a box of 6 by 2 degrees fills 95.5%. The price is that part of the sky in hours is not recognised, and that a true slice from RA 0 to 24 needs `unit="deg"`.
These thresholds come from such examples, not from a measured corpus.

**Names that only look like something.** `ra_h` with `dec_h` is the H band, `gal_ra` is a galaxy's RA, `b` alone is anything, and `RA_J1991` gives an epoch. `RAh` beside `RAm`
has the honest unit `h` and is still not the RA. Each has a test.

**Batches that are already stored** must keep their receipts. So an append's doubts, and the limit on RA, are applied in `Intake::sort` and not when a repeat's fingerprint is taken.

**A forgotten option.** A catalog begun with `unit="hour"` would have taken a later batch without it for degrees. Its column now remembers the conversion, and such a batch is refused.

**SQL** names its columns itself, so nothing is guessed and ranges are not judged: `WHERE ra < 24` is an honest slice. The rows that SQL feeds to a join had their positions
*found* again by the gateway, which would now have preferred a main UCD among the other columns. They are named instead. Galactic columns
may be compared with each other, since the geometry is the same. The limit on RA was tried in the sky functions too, and taken out: the random statements rely on
those wrapping any RA, which is reasonable for a computed one. That left an RA of -999 wrapped there, so it was [put back](bugs/placeholder_ra_in_a_sky_function.md).

**`#Coosys`** does not say which columns it is for, and VizieR gives one for each frame in the table. A frame is taken to be accounted for if some column is labelled as
being in it. Otherwise it is the table's, and spares only the columns whose names or descriptions say J2000 or ICRS.

**HATS.** Besides buckets, a pattern or a single partition on a disk had the same fault. The properties are now looked for above any file under `dataset/Norder=`.

## Tests

`tests/files/test_positions.py`, and one each in `tests/web/test_xmatch.py` and `test_tap.py`.

## Independent check

A tester who wrote none of this gave some 60 headings to this build and to 9d90355, mostly from memory: spellings of units, names,
descriptions and partial UCDs. The tester also opened a store that 9d90355 had written. Five faults were found. Three are fixed, each with a test that failed first.

- **Half a position in radians, beside a half with no unit,** matched nothing and could be stored. The conversion now only marks the bare half, and `Intake` refuses the mark.
  Refusing in the reader would have been simpler, but a batch that was stored so would have lost its receipt. An RA in hours leaves no doubt about its declination.
- **A description that says hours or radians** was ignored, although one that gives a frame was heeded. It now counts as a name does, unless it also speaks of degrees.
- **An old catalog with degrees in `RArad`** was refused by the sky functions, which the console's map uses too. They now follow a column back to its table,
  for trusting the name would vouch for an upload's `RArad` too. A first attempt panicked on catalogs that have no position, which the random statements caught.
- **An old batch with a main-UCD pair in radians beside its `ra` and `dec`** lost its receipt, because that pair was now converted. Before a resend is refused, it is also compared with the columns converted that the names alone choose.
- **An RA of -999 in a table for SQL or TAP** was joined at 81 degrees. It is [now refused](bugs/placeholder_ra_in_a_sky_function.md).

These were left as they are. Columns that the caller names are still taken for ICRS degrees if they are called `rad_ra`, `hours_ra`, `ra50`, `lambda` or `az`. A description
such as "precessed from B1950" is refused, with its remedy. The changelog did not say that descriptions count, or that a main UCD on an RA alone is refused, and now does.
