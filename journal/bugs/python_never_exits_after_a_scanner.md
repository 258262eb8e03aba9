# Python never exited after a pyarrow scanner had read only part of a result

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `python_never_exits_after_a_scanner`, a program gave a `Result` to `pyarrow.dataset.Scanner.from_batches`, and read
only its first three rows. It ran its last line, and then never exited.

**Cause.** pyarrow's thread that reads ahead counts as a daemon thread. At exit, `python/skyweave/_exiting.py` parks such threads for
ever, so that Python does not kill them inside native code. pyarrow then waited for this one to end.

**Fix.** A thread that Python did not start is not parked. Its stream ends with `Cancelled` instead, so it returns to its library while
the interpreter is still whole. A stream also looks for that between its batches.

**Test.** The two cases with a scanner in `test_python_exits_cleanly_with_work_unfinished`, in `tests/embedded/test_processes.py`.

**Cost.** None.

**Independent check.** A scanner over a match hangs on `5aa71dc`. One over a search exits there too, so that case only guards against a new fault.
Python also exited cleanly after DuckDB or Polars had read part of a result, and while either was reading one on a daemon thread.
