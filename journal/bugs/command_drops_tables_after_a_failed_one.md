# `skyweave ingest` wrote no table after one that failed

**Found by** an independent tester of the night.

**How it showed.** A filter failed on one row of the first table, and the second table's file was never written.

**Cause.** The deliveries were collected into one result, which stops at the first error.

**Fix.** All are tried, and then the first error is reported.

**Test.** `test_a_table_that_fails_does_not_cost_the_later_ones`, in `tests/cluster/test_commands_receipts.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** An independent tester asked for five tables and the objects, with filters that failed in the first and the third. The other three files and the objects were written, and again by a rerun. When a folder stood in the way of the second file, the later ones were still written.
