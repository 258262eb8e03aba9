# A VOTable that reported an error or a truncation was stored as whole

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `votable_error_or_truncation_ignored.py` exited with 0 for three such reports.

**Cause.** Only TAP's `QUERY_STATUS` was known, and it was not looked for at the top of a table.

**Fix.** Every `INFO` is checked, also for the `Error` of cone search and for VizieR's warning of a truncated result.

**Test.** `test_a_votable_that_reports_missing_rows_anywhere_is_refused` in `tests/files/test_meanings.py`.

**Cost.** To take the first rows on purpose, that `INFO` must be deleted.

**Independent check.** Its script passes. A report after `TABLEDATA`, after `DATA` and at the document's end was
refused. An `Error` that is a `PARAM`, which cone search allows in a document with no table, is not looked at.
