# A served HATS catalog that lacked partitions answered short

**Found by** an independent tester.

**How it showed.** A mirror had three quarters of a catalog, and listed just those partitions. A cone in the missing sky had no rows, and there was no error.

**Cause.** The rows were compared with `hats_nrows` only if every partition was read.

**Fix.** A partition answers for its own cell, so only the sky that has none is in doubt (`formats/src/hats/coverage.rs`). A question that touches such sky has the rows counted first. They are taken from `_metadata` if that names every listed partition and gives the promised sum, and otherwise from every footer.

**What we did not choose.** To read `_metadata` at every opening would make each cone of an all-sky survey pay for it.

**Test.** `test_sky_without_a_partition_is_empty_only_if_the_rows_add_up`, in `tests/files/test_web_addresses.py`.

**Cost.** A question that stays inside the survey's partitions pays nothing. One that reaches outside fetches `_metadata`, which can have hundreds of megabytes, or else every footer.
