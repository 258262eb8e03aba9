# What a table in memory means

## A result and later edits

A lazy result pointed at the caller's NumPy arrays. Shifting a table in place, as one does to count chance matches,
changed the result that had been made before the shift.

- **Copy every table as it leaves Python.** That slows `ingest`, which has finished with the rows when it returns, and it
  copies a hundred columns for a match that reads three.
- **Keep a checksum, and refuse a table that has changed,** as we do for a file. That refuses a usual and proper thing to do.
- **Copy once the gateway has said which columns it needs.** Chosen. Only tables that Python has marked as lent are copied,
  because a Rust caller cannot edit a batch. A pyarrow table is copied too, since it may wrap a NumPy array.

A statement still asks for all the columns of its tables, and so copies them all.

## Times on other scales

A `Time` in TDB was stored in UTC, 69 seconds earlier, and nothing said so.

- **Refuse it.** But barycentric times are common, and so are epochs such as J2016, which astropy puts in TT.
- **Keep the reading of its own clock.** Then SQL would compare TDB with UTC as if they were alike, and one catalog could mix them.
- **Give the timestamp the zone UTC.** That changes its type, so such a table could no longer join its existing catalog.
- **Convert it, and say so in the column's description.** Chosen. Descriptions already reach an answer's file.

A time outside 1678 to 2261 is refused, as it was in a file. Falling back to microseconds would have made a column's type
depend on its values.

## The parts of a coordinate

Distances and motions become columns, under astropy's names for them. Refusing them would have been simpler, but a `SkyCoord`
made from Gaia usually has them. A catalog that was begun with such a table lacks the new columns, so the next batch is
refused until they are left out.

## Null structures in a fingerprint

A null structure was hashed like any other null, and so like a structure whose one member is null. I first thought that only
structures of one member were affected. But two neighbouring columns of wider ones could exchange their nulls unnoticed, so a
null structure is now hashed with the number of its column. Only batches that have a null structure change their fingerprint.
Sending one again that was stored before this change gives `Conflict`, and adds nothing. (That was [later fixed](bugs/null_structure_is_a_false_conflict.md).)
