# A statement's text lifted the limits on an upload

**Found by** an independent tester of the fixes to results.

**How it showed.** `SELECT * FROM rows_as_read`, with an upload of that name, took rows of over 8 MiB and over 1,000 columns from anyone.

**Cause.** That is [how a client saves rows that it has read](result_with_a_large_row_cannot_be_saved_once_read.md), and the gateway knew it by its text alone.

**Fix.** The client now says so in a field of the statement, which no user's text sets. The gateway takes it only with that text and that one upload, and only to be saved.

**Test.** `test_the_statement_that_saves_them_has_an_uploads_limits_if_a_user_writes_it` in `tests/test_results_again.py`, which failed first.

**Cost.** One more byte in a statement, within wire protocol 21. A gateway cannot tell rows that were read from the same rows made up, so a client of one's own can still save a large row.
It gains nothing by that, for any saved answer may have one, and security.md now says so.
