# One changed row let a grown file in twice

**Found by** an independent tester, in release 0.6.

**How it showed.** A file was stored under a key, and one of its first three rows was withdrawn, upserted or had its object merged. When it had tripled and came without a key, all its rows were stored again.

**Cause.** It was recognised only by its first three rows, or by half of a sample.

**Fix.** [The fix for a sorted file](grown_sorted_file_is_stored_twice.md) covers it, for any one row now leads to the earlier batch.

**Test.** `test_a_grown_file_is_refused_though_its_first_row_has_been_changed` in `tests/test_grown_files.py`, which fails on 0.6.

**Cost.** None.
