# Real files, against astropy's reading

[The first collection](0540-reading-a-table-as-it-was-meant.md) only showed that files still opened. This time every value was compared with another reader's.

## The files

They are the test data of astropy, pyvo and astroquery, and the tables in 13 public repositories: starjava, hats-import, gamma-cat, galstreams, desitarget, OpenNGC, local_volume_database,
astropy-data, cds-votable-rust, cds.pyreadme, parquet-testing, Rubin's alert_packet and kowalski. None is kept here. Of those with a table's ending, 2,548 could be read by astropy,
or by pyarrow or fastavro for Parquet and Avro. Many are near twins, and some of the text files are no tables at all.

Each was read with `SELECT *`. A NaN, an empty text and a masked value all counted as null. Units were only checked for being there, and coordinates and times that astropy keeps as objects were not compared.

| format | files | the same values, `5727d02d` | now | other values, `5727d02d` | now | refused, `5727d02d` | now |
|---|--:|--:|--:|--:|--:|--:|--:|
| ECSV | 1,180 | 1,165 | 1,165 | 3 | 3 | 12 | 12 |
| CSV and other text | 579 | 120 | 116 | 399 | 396 | 60 | 67 |
| Parquet | 354 | 343 | 344 | 4 | 3 | 7 | 7 |
| VOTable | 165 | 122 | 122 | 9 | 9 | 34 | 34 |
| FITS | 129 | 117 | 117 | 6 | 5 | 6 | 7 |
| Avro | 80 | 53 | 69 | 11 | 11 | 16 | 0 |
| IPAC | 40 | 37 | 37 | 2 | 2 | 1 | 1 |
| CDS | 21 | 20 | 17 | 1 | 1 | 0 | 3 |
| all | 2,548 | 1,977 | 1,987 | 435 | 430 | 136 | 131 |

## Which are read rightly

Agreeing with astropy is not the same as being right, so each kind of difference was looked at, and so was each file whose reading has changed.

- In 381 files, `true` or `null` is a word to astropy, and a boolean or a null to us. Most other differences are nulls or text that the file declares, or the manual's own rules.
- Twelve could not be compared. Eleven are WINTER's alerts, which have one field twice, and one has times that Python cannot hold.
- `5727d02d` misread 13 files that are now read rightly or refused. Seven had no header and lost their first row, as four of them also do in astropy. Three were cut short, one lost its nanoseconds, one was left in FK5, and one lost its booleans.
- Lists of words that have no header and no comment, such as lists of addresses, still give their first line as the names. They do in astropy too, and nothing tells them from a table with a header.

So leaving the twelve out, and counting those lists as right, **2,387 were read rightly by `5727d02d`, and 2,405 are now**. None that it read rightly is refused.
The release could store 246 of the files without options. Each got its receipt when this build sent it again, and was also taken as a later batch.

The comparison was run again after the later fixes to remarks, totals and types, and once more after the round's last fixes. No file's reading had changed, and all 246 still got their receipts.

Most refusals are of files with no header, of several tables, or of answers that their service says are cut short. Eleven sound ECSV files are refused because their last line has no line break.
That was left, for a file that is cut inside its last number looks the same.

Of 71 ways of saving one CSV, 46 gave the same result, four differed as they should, and 20 were refused. In the last, the ids were written as `1.0`, so `name` served as the id.

## What it cost

`crates/formats/src` had 13,508 lines in `5727d02d`, and has about 16,000. With its tests, the crate went from 14,390 lines to about 16,900. The rules did not make the reader smaller. Text with no declared types needs a judgment for each thing that people put in it.
