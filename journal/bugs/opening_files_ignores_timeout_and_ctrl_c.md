# A call heeded neither its timeout nor Ctrl-C while it opened its files

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `opening_files_ignores_timeout_and_ctrl_c`, an ingest of a large folder of CSV files with `timeout=1` was still
running after 12 s, in Python and on the command line. So was an ingest from an S3 that never answered. In Python, Ctrl-C stopped neither.

**Cause.** The files were listed, and a CSV was read through to find its types, before the part of the call that watches the timeout and signals.

**Fix.** Python and the commands open every table through `open_table`, in `crates/client/src/opening.rs`. It does the work on another
thread, and watches the call meanwhile. If the call stops, the files are marked as abandoned, and that thread ends at its next read.
A request to a bucket that is under way is left to time out by itself. An ingest with a key that stops here raises `OutcomeUnknown`,
because an earlier call may have used the key.

**Tests.** `tests/cluster/test_stopping_calls.py` stops the survey of CSV and the wait for a silent bucket in both ways, and checks that the survey's
thread ends. It also takes every public call through its timeout and through Ctrl-C, against a gateway that is frozen.

**Cost.** One more thread is started for each table that is given as a path.

**Independent check.** On `5aa71dc`, the three cases of the commands fail, and the test of CSV from Python had not ended after 100 s. The check found
[two more waits of this kind](opening_a_store_ignores_timeout_and_ctrl_c.md).
