# A match of two HATS catalogs in a region fetched every partition

**Found by** an independent tester.

**How it showed.** A match in a cone of 2 degrees read all 384 partitions. It now reads 12.

**Cause.** To find the partitions near the other side's rows, the client read that side's positions before narrowing it to the region.

**Fix.** The other side is narrowed first (`client/src/partitions.rs`).

**Test.** `test_two_catalogs_in_a_region_fetch_only_its_partitions`, in `tests/files/test_web_addresses.py`.

**Cost.** None.
