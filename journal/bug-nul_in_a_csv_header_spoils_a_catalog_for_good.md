# A NUL in a column's name broke everyone's listing

**Found by** an independent tester of sharing.

**How it showed.** A CSV with NUL bytes in its header was stored with `--evolve`. From then on `catalogs()` raised pyarrow's own error for every user, and so did a search of that catalog.

**Cause.** Arrow's C interface cannot carry such a name, and nothing refused it.

**Fix.** A new name with a NUL is refused, at any depth. One that is stored already reaches Python with U+FFFD for each NUL, and its catalog can still gain columns. We did not rename it in the ledger, for that would change the digests of stored versions.

**Test.** `test_a_name_with_a_nul_is_refused`, in `tests/test_bad_input.py`, and `tests/backup/test_old_verdicts.py`.

**Cost.** Each schema is walked once more as it is handed to Python.
