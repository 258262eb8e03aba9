# A NUL in a column's name broke everyone's listing

**Found by** an independent tester of sharing.

**How it showed.** A CSV with NUL bytes in its header was stored with `--evolve`. From then on `catalogs()` raised pyarrow's own error for every user, and so did a search of that catalog.

**Cause.** Arrow's C interface cannot carry such a name, and nothing refused it.

**Fix.** A new name with a NUL is refused, at any depth. One that is stored already reaches Python with U+FFFD for each NUL, and its catalog can still gain columns. We did not rename it in the ledger, for that would change the digests of stored versions.

**Test.** `test_a_name_with_a_nul_is_refused`, in `tests/test_bad_input.py`, and `tests/backup/test_old_verdicts.py`.

**Cost.** Each schema is walked once more as it is handed to Python.

**Independent check.** An independent tester put a NUL in a nested field of a Parquet file, an alias of a saved statement, a catalog's name, a unit and a time zone. The first three were refused, and the listing worked after each. **One small hole was found.** A name that came from Python was not refused but cut at its NUL, so `mag\0_error` was stored as `mag`, as it is by 5727d02d. That [is mended](name_from_python_is_cut_at_a_nul.md).
