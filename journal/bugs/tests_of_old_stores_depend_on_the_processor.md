# The tests of earlier builds' stores failed on another processor

**Found by** an independent tester of the operator's tools.

**How it showed.** Sixteen tests in `tests/backup/test_earlier_build.py` and six in `tests/cluster/test_moving_from_etcd.py` failed on unchanged code, on a machine without AVX-512.

**Cause.** They made their rows again from a seed, and compared them bit for bit with the archives. NumPy's `arcsin` and `arctan2` have different last bits on different processors. The product was right to call those other rows.

**Fix.** The coordinates that went into the archives are kept in a file, and a seeded value within 1e-12 degrees of one is replaced by it (`tests/backup/exact_skies.py`). The file was made from the back-up's segments by pyarrow, and from the folded store and the old cluster by 5727d02d. Comparing with a tolerance would have been weaker, and a resent batch needs the same bits anyway.

**Test.** Those tests, whose comparisons are unchanged.

**Cost.** None.

**Independent check.** The tests are as strict as they were. Of 16,240 coordinates, 405 move, by at most 5.7e-14 degrees, and the stored values are at least 1.2e-9 apart.
