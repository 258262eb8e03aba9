# A receipt with a prior became unreadable after a merge

**Found by** an independent tester, in release 0.6.

**How it showed.** A receipt had its pairs at first. Once the matched catalog's segments had been merged, it was refused for good, as having too few right rows to measure a density.

**Cause.** That refusal depends on the size of the right table. At an old version the size was estimated, by spreading each merged segment's rows evenly over its versions.

**Fix.** A snapshot has the exact count of its version, from the totals that receipts and queries recall anyway for their digest. The prior uses that, and only an upload's segments are added up.

**Test.** `test_a_receipt_with_a_prior_stays_readable_once_its_catalog_is_merged` in `tests/test_probabilities.py`, which fails on 0.6. Three earlier forms of it passed there, because an embedded store seldom merges a catalog's first segment.

**Cost.** A condition on the right ids no longer makes the table look smaller, so it is treated as any other condition is.
