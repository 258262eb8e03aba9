# An export's mark outlived a statement

**Found by** an independent tester of the clients. The fix that added those marks caused it.

**How it showed.** A statement over an exported file kept its position under new names, and computed `ra` and `dec`. A match of the answer used the old position, and found 0 of 50 pairs.

**Cause.** The marks were dropped when a table was stored or matched, but not when it was given to SQL.

**Fix.** They are dropped there too, so a statement gives the same over an export as over its catalog.

**Test.** `test_the_marks_of_an_export_do_not_outlive_a_statement`, in [`test_each_file.py`](../../tests/files/test_each_file.py).

**Cost.** None.
