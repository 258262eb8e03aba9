# Alerts in Avro

**The library.** `arrow-avro` has our version of Arrow and decodes straight into columns. `apache-avro` gives a tree of values for each record, which we would have had to convert.
A comparison of `cargo tree` before and after showed four new crates and no changed feature, so DataFusion is not rebuilt. Its bzip2 and xz are left off.

**A cut file.** Reading the library's source showed that it takes the end of its input for the end of the rows, even inside a block.
A whole file ends in the marker that its header ends in, so the reader checks its last 16 bytes. A cut exactly between two blocks cannot be seen.

**Nested roles.** `candidate.ra` is copied to a column of that name as the file is read. Teaching layouts about paths would have touched the ledger, the join and SQL, to save 16 bytes of an alert of 70 kB.
Rubin's alerts have two positions, and that of `diaSource` is taken.

**What was checked.** The two sample alerts in ZTF's `ztf-avro-alert` repository were stored, and every field came back equal to what fastavro reads.
They also went into one catalog with `evolve=True`. The tests write their own alerts. No real alert of Rubin's was tried.
