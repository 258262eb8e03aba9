# A call heeds neither its timeout nor Ctrl-C while it opens its files

**This bug is open.** No fix has been tried yet. It breaks P57 of [the promises](../docs/promises.md).

**How it shows.** The script `opening_files_ignores_timeout_and_ctrl_c` showed it. An ingest of a large folder of CSV
files with `timeout=1` was still running after 12 s, in Python and on the command line. So was an ingest from an S3 that
never answered. In Python, Ctrl-C stopped neither.

**The likely cause.** The files are listed, and a CSV is read through to find its types, before the part of the call
that watches the timeout and signals begins (`python/native/src/table.rs` and `crates/cli/src/commands/ingest.rs`).

**Until it is fixed.** Kill the process. It has stored nothing by then.

**Its test** is [`opening_files_ignores_timeout_and_ctrl_c.py`](../tests/known_issues/opening_files_ignores_timeout_and_ctrl_c.py), which is expected to fail.
