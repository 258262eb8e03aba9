# A bucket that kept an earlier edition's partitions doubled rows

**Found by** an independent tester.

**How it showed.** A catalog was partitioned anew and copied over the old one. A search that needed only some partitions gave each row twice.

**Cause.** Whatever the bucket listed was taken, and the rows were counted only if all were read.

**Fix.** Partitions that overlap are refused, on a disk too. If a bucket's cells differ from those of `partition_info.csv`, all rows are counted. So they are if a wanted cell has several files, since one of those may be stale.

**Test.** `test_a_bucket_that_still_has_an_earlier_edition_is_refused`, in `tests/files/test_places.py`.

**Cost.** Opening a catalog in a bucket reads one more small file.
