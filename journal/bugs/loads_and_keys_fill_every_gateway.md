# Unfinished loads, and the records of empty batches, could fill every gateway for good

**Found by** an independent check of another fix.

**How it showed.** An independent check of [the limit on catalogs](catalogs_kill_gateways_for_good.md) began 700
loads into one wide catalog, and none was refused. A checkpoint that was made after 260 of them had 107 MB, and the
gateway that read it reached 603 MiB. That a few thousand would kill every gateway at each start is inferred. The
records were found by reading. Neither has a script.

**Cause.** A checkpoint has the columns once for each load, but only the loads of new catalogs were limited. And every
batch, even an empty one, has a record with its key and the names of the catalogs that it was matched with. Nothing
limited those.

**Fix.** Gateways refuse a new load once the columns of all loads would take 128 MiB (`gateway/headings.rs`), and a new
batch once all records take 1 GiB (since replaced by [key files](../0130-keys-in-files.md)). A repeat is still acknowledged. A batch may be matched with
100 catalogs.

**Test.** `test_unfinished_loads_are_refused_before_their_columns_fill_the_gateway` and
`batches_are_refused_before_their_records_fill_the_gateway`.

**Cost.** Those three limits. At a thousand visits a night, the records fill in about six years, unless old catalogs are
dropped or the gateways are given more memory. One commit in 2,048 waits for the records to be counted.

**Independent check.** This was by reading, but both Rust tests were later seen to fail without the limit. A visit's record
takes about 500 bytes, so the reference night uses a two-thousandth of the limit. Expiry frees a record's matches and
footprint, but its key and the rest stay until its catalog has been dropped and has expired. So a cluster that is full,
and can drop nothing, needs gateways with more memory. Drops and expiry are not refused meanwhile. The fingerprints of
the parts of a load counted only once it was whole, so a million of them in each of thousands of loads had no bound. They now count
from the start, as `the_parts_of_an_unfinished_load_count_among_the_records` shows.
