# An independent check of what users put in and get out

The five rules of release 0.6 were tried with other inputs than their tests have, by someone who had the manual and the change but not the authors' entries. Most scripts ran on release 0.5 too, and each difference was looked up in the changelog.

## What was tried

| rule | inputs | outcome |
|---|---|---|
| free text | about 60 remarks in 17 forms, 3 of them through 11 calls; 31 cards and frame columns; 36 layouts of a position; 16 names of errors; 51 variants of a CSV; uploads to TAP | six finds |
| | 645 files that come with astropy and other libraries, or that we had kept | 106 were matched before and 105 are now. The other speaks of B1950 |
| numbers | 915 statements and conditions on a table with NaNs, beside its twin with nulls | they agree, but for `power(x, 0)`, `power(1, x)` and a cast to text, which follow IEEE and are no comparisons |
| | 1,456 cuts on narrow floats, long ids and dates, by seven routes, beside NumPy | no wrong count |
| | 130 formulas with units, and 28 queries of ADQL | four finds |
| whole input | 13 tables written by `deltalake`; over 50 relations, frames and streams, with the newest libraries and the oldest; 20 queries over a used stream under 4 settings; 13 files stored by 0.5, sent again and grown | no row lost or doubled |
| privacy | over 40 ways to store, share or rename, from Python and the command; 14 steps of signing in and out, with two tabs and the history | no leak |
| written files | links, modes, and 15 types read back by pandas with both engines, Dask, Polars and astropy | two finds |
| receipts | six changes to a catalog between a batch and the reading of its objects; receipts of 0.5 | nothing of another batch |
| the old manual | its examples, and 3,582 of the release's tests, on the new build | the examples pass. The 123 failures are announced changes or new wording, judged by their names and a sample |

The code for S3 was only read.

## What was found and fixed

| find | kind | fix |
|---|---|---|
| `SELECT *` of a file with "RA in hours", once saved, was matched as degrees | wrong answer | A saved side is called degrees only if no remark doubts it |
| The same result in FITS, ECSV or VOTable lost every doubt. Release 0.5 kept a CSV's | wrong answer | The doubt goes into the column's description |
| The same result of a folder let one file's degrees clear another's hours | wrong answer | A verdict of doubt stays in the result |
| Hours were always an angle, so `hours > seconds` passed and `sep_arcsec / hours < 30` was refused | wrong answer, regression | An hour is a time, and an angle only where it meets one with no factor |
| `stddev` lost its unit, and `erg/s` met `W` unchecked | wrong answer | Both are known |
| Writing through a link replaced a read-only file, which is how DVC keeps its only copy | loss, regression | It is refused, as a shell would refuse it |
| The note for pandas called times objects. fastparquet then gave integers for them, and failed on booleans with nulls | wrong answer, regression | The note gives their types |
| `EXPTIME = 1900`, `CRPIX1 = 1950.0`, `NGC 1900`, "1950 stars" and a `system` of TOI-1855 were equinoxes | regression | A number that follows a name is that name's |
| An upload to TAP was refused for "hours" although its values ruled them out | regression | It is judged as a file is. The author fixed this at the same time, so only our test remains |
| `ra1950` after `ra` was taken for its minutes, and 0.00028 was no arcsecond | regression | Four digits are a year. A conversion may be off by 1% |

Three of these were one mistake: a doubt was kept only as far as the first call. Whatever marks a column must be followed through saving and each format.

## What was left, and why

- [A slice of a catalog is doubted again](bugs/slice_of_a_described_catalog_is_doubted_again.md) for its description. It is a refusal, and the fix is too wide to make unchecked.
- A radius of `1.4e-2 * parallax`, as searches for wide binaries write it, is now refused. Letting a parallax have any factor would also pass `sep_arcsec < 3 * parallax`, so the manual gives the form that works.
- `AU` is not compared with `pc`. Their ratio is usually meant as arcseconds, and would be refused as a pure number.
- A result is private if its tables were when it was asked for, and is refused a plain name in an embedded store too. The manual now says both.
- A folder of links to single files of a Delta table is read as those files, deleted rows included, just as if each had been named.
- CSV keeps no doubt, as it keeps no unit.

**A wrong guess.** We expected NaNs to slip through the statistics of blocks, or a cut to differ between a file and a catalog. Neither did.
