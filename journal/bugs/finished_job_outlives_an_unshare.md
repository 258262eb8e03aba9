# A finished TAP job could be fetched after an unshare

**Found by** an independent tester.

**How it showed.** A guest ran a job on a shared table. After the unshare, its result could still be fetched, or used as an upload.

**Cause.** A job's result was only bytes, with no record of its tables.

**Fix.** The result keeps the tables that it was made from, including those behind any result that it took as an upload. They are judged whenever it is used.

**Test.** `test_a_finished_job_is_not_given_out_after_an_unshare`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** One look at the ledger for each fetch.
