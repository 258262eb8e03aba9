# A refused batch whose future nobody read left no trace

**Found by** an independent tester of the manual's warnings.

**How it showed.** A program submitted a visit with a declination of 91, printed nothing, and exited.

**Cause.** A plain `Future` forgets an error that nobody asks for.

**Fix.** The future logs such an error when it is discarded, as asyncio's do, or else when Python exits (`_submitted.py`). The exit code stays the program's own.

**Test.** `test_an_error_that_nobody_reads_is_logged_once`, in `tests/test_submit.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** It held, except in a child of `multiprocessing`, which runs no exit handlers. An error whose future such a child still holds is not logged.
