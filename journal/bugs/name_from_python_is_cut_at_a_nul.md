# A column's name from Python was cut at a NUL

**Found by** an independent tester of the documents.

**How it showed.** A column `mag\0_error` was stored as `mag`, though the same Parquet file is refused. The release did so too.

**Cause.** Arrow's C interface ends a name at its first NUL, before Rust sees it.

**Fix.** Python refuses to ingest such a name. NULs that only pad its end are still dropped, since that loses nothing.

**Test.** `test_a_name_from_python_is_not_cut_at_a_nul`, in [`test_bad_input.py`](../../tests/test_bad_input.py), fails without the fix.

**Cost.** None.

**Independent check.** A name with a NUL inside was refused, and one that only ends in a NUL was accepted.
