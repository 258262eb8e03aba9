# FITS, VOTable and ECSV

Astronomers' files had to be streamed in and out with their units and nulls, a truncated one had to be
refused, and the VOTable reader had to take strangers' uploads on a gateway.

## The libraries

The table below has 5 million rows: an id, two positions, a name, a magnitude with nulls and a flag. The
machine was shared and busy, so the figures are rough.

| crate | what we saw |
|---|---|
| `fitsrs` 0.4.1 | It has no writer, and its source never mentions TNULL, TSCAL or TZERO. It counted 2.8 million rows a second. The first megabyte of the file gave 23,121 rows and no error |
| `fitsio` 0.21 | Not tried. It wraps CFITSIO, which has to be installed or built from C |
| `votable` 0.7.0 | It does not compile with our serde, 1.0.230, for it uses a private module of 1.0.228. With that one it read 2.0 million rows a second of BINARY2 and 0.76 of TABLEDATA, and it did report a truncated file |

`votable` is as fast as what we wrote, or a little faster, though it stops at values and we go on to Arrow.
But it would have pinned serde for the whole workspace. It was set aside on a reading of its source, and
measured only afterwards.

So libraries do the syntax: `quick-xml`, `base64`, `flate2`, `yaml-rust2`, `glob` and `object_store`. Only
the YAML reader was new to the build. Ours is the way to and from Arrow. FITS and VOTable both keep a
value as some big-endian elements, so they share it, in `packed`.

| million rows a second | read | written | MB |
|---|---|---|---|
| Parquet | 41 | 13 to 16 | 194 |
| FITS | 40 | 4 to 5 | 215 |
| FITS, gzipped | 5.4 | 0.9 | 167 |
| VOTable, BINARY2 | 1.8 | 3.3 | 407 |
| VOTable, TABLEDATA | 0.55 | 3 | 663 |
| ECSV | 8 to 12 | 7 | 373 |
| CSV | 12 | 8 to 10 | 373 |
| CSV, gzipped | 1.7 | 1.0 | 180 |

That is on 22 cores, in a file system in memory. No reading took more than 260 MB. A VOTable and a gzip
stream are each decoded on one thread, and a gzipped CSV twice, since its types must be found first.

CSV used to be read by offset, which gzip does not allow. Now it is cut into blocks in order. An ingest of
the table took 0.9 to 1.2 s before that, and 1.0 to 1.5 s after.

Parquet in S3 is fetched by column chunk into a sparse temporary file. The decoder and its checks are
then those of a local file. S3 was tried only against moto, so we have no figure for it.

## Where the others disagree

- We guessed that UTF-8 in a `char` would do. In TABLEDATA it does, with a warning from astropy. In
  BINARY2 astropy 8.0 raises an error and STILTS 3.4.7 shows Latin-1. So there we write `unicodeChar`.
- For an unsigned FITS column, astropy gives TNULL as it is after TZERO, and STILTS takes it as stored:
  it read astropy's masked values as 999999. We follow the standard unless TNULL is astropy's filler, and
  write a nullable unsigned column as a wider signed one, on which all agree.
- STILTS reads `inf` in ECSV as null, and writes a null float as `nan`. We write `Infinity`, and take NaN
  for null.
- astropy writes a 2 by 3 array to a VOTable so that it reads it back as 3 by 2. We read what it reads.
- astropy cannot read an ECSV with an array of fixed size and no rows, even its own.

## What failed

Making seeds for the fuzzer, the VOTable writer asked for 4 GiB to print one column of deeply nested
lists. The store refuses that column's type, so no answer has it, and the seeds are now only of types
that the store takes. The writer itself does not bound the text of one value.
