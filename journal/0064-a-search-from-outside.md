# A search from outside

Thirteen defects were known to give wrong answers or to stop a cluster. While they were being fixed, two testers looked for more of the
same kinds. They had the documents and a build of `63309cb`, but not the code. One compared answers with NumPy, astropy and DuckDB. The other
attacked a cluster of five nodes, and killed any process that passed 4 GiB.

**They found 36 more in under half an hour.** So the known defects were a sample, and more are likely to remain. The search has not been
repeated on the code that came out of it.

## What they found

| where | how many | the worst | fixed in |
|---|--:|---|---|
| SQL | 9 | `id IN (SELECT id ...)` compared a column with itself, if the outer table had no name | [0062](0062-more-wrong-answers-in-sql.md) |
| files | 8 | RA was taken from one pair of columns, and declination from another | [0057](0057-what-a-file-means.md) |
| tables in memory | 6 | A lazy result changed when the caller later edited the table | [0061](0061-what-a-table-in-memory-means.md) |
| sizes without a limit | 9 | One statement that named a long description 900 times killed all five gateways | [0063](0063-limits-on-what-arrives.md) |
| work that could not be stopped | 3 | One visit with no pairs held three nodes for minutes | [0056](0056-what-a-request-may-hold.md) |

The last finding was two behaviours that we kept, and have now documented. A self-match with a condition on one side may have the larger id on
the left, because the pair would otherwise be lost. And a key that is sent again with another radius gets the pairs at that radius.

The match itself held. Nearly every wrong answer came from a library's default at an edge of the system: in reading a file, in converting a
table, or in planning SQL.

## What they tried that held

| entrance | for wrong answers | for memory and hangs |
|---|---|---|
| matches and regions | 4,368 random matches, at the poles and cell corners, with every `find` and `keep`; 350 concave polygons | piles of 25 million rows; 19,000 neighbours at 3,600"; polygons of 4,096 vertices |
| ingest and saves | keys, parts, streams that break, 16 changes of type | 9,993 columns; 2,000 catalogs; 600 unfinished loads; 32 saves at once |
| SQL | 15,000 random statements against DuckDB; 2,000 collisions of names | doubling `WITH` tables; sorts and joins of 400 million rows; 2,000 uploads |
| Flight SQL | 24 values of parameters; a large answer | a parameter of 3.9 MB used 1,900 times |
| TAP, cone search, xMatch | 150 forms of ADQL; 38 types in five formats; pyvo, astroquery and STILTS | uploads that expand; 15,000 unions; an answer of 11.8 GB |
| files | Parquet from five writers, FITS, VOTable, ECSV, CSV, HATS and S3; 38 types written and read back | Parquet and gzip that unpack to 1.5 GB |
| Python and the commands | pandas, Polars and astropy in many forms; `verify`, back-up and restore | the console, with 200 requests at once |

They did not try faults, TLS or `skyweave serve`. For memory, they did not try the commands apart from Python, HATS, Flight SQL's
metadata calls, or large results of TAP's jobs.

## Seen, and not fixed

- A pattern such as `**/*.parquet` over a HATS collection reads the margin's copies too. Give the collection's folder instead.
- A catalog's own column called `Npix`, `Dir` or `Norder` is lost when its export is read back.
- A VOTable from VizieR that warns of a truncated result only in an `INFO` of its own is read without a word.
- If only `ra` is named, and no declination has a matching name, the table's only other declination is used.
- TAP writes an infinity as null in JSON, and uses the first of two uploads that have one name.
- Reading a statement with `LIMIT` and no full order twice may give different rows. [The page on SQL](../docs/reference/sql.md) says so.
