# An astropy table with a NaN was a `Conflict` when it was sent again after the upgrade

**Found by** a developer or a checker (the record does not say which).

**How it showed.** Commit 5aa71dc stored an astropy table that had a NaN and an empty string. This build was sent the same table with the same key, and said
that the key "was used with other data". A sender who took the message's advice and chose a new key would have stored the rows twice.

**Cause.** [Those values are now null](nan_differs_between_table_and_file.md) in such a table, so its fingerprint has changed.
The client makes them null, and a gateway cannot tell them from values that were masked.

**Fix.** If such a table is refused, and its caller gave a key, the client reads it once more with those values left as they are (`Table::as_read_earlier`).
It sends that with `Ingest::must_repeat`, which lets a gateway compare the rows with the key's batch, but never store them. If they are the same, the caller gets
the first receipt, and otherwise the first refusal. This covers a table in memory, its Parquet files, and pyarrow's table or stream of those.

**What was not chosen.**

- **To hash the stored rows with their blanks as nulls.** A table with a masked value would then be acknowledged as a repeat of one with a NaN.
- **To send the earlier form as an ordinary batch.** If the catalog were dropped in between, that would store the NaN as a number.

**Test.** `tests/test_astropy_repeats.py`, for a store and a cluster.

**Cost.** An astropy table that is refused is read and sent twice. An embedded store now copies a *stream* that has astropy's notes and a key before it ingests it, to a
temporary file if it is large, as a cluster's client does with every stream. The protocol's `Ingest` has one more field.

**What stays a `Conflict`.** A table that the old build misread, such as a FITS file with several tables. What is stored under its key really is other data.

**Independent check.** 5aa71dc stored eight kinds of astropy table, each in four forms, in an embedded store. Each was sent again with its key, and so were five variants that differed in one value or in their order.
No variant was acknowledged. Every table in memory and every Parquet file got its first receipt, and so did a part of an unfinished load. But pyarrow's table or stream of such a file was still refused
if a column is of bytes, has a mask, or is in radians. The old build ignored astropy's notes in those two forms, so it stored other values. [That has been mended, except for radians](arrow_repeat_conflicts_after_the_upgrade.md).
