# The refusal of a rerun no longer names the earlier key

**This is open.** **Found by** four existing tests.

**How it shows.** If a file was stored under your own key, its rerun without one is rightly refused, but the message may not name that key or its version.

**Cause.** The client's search for stored rows now refuses a single file before the gateway can. This is a regression from [refusing grown files](bug-grown_file_is_stored_twice.md). Three cases in `tests/test_evolve.py` now expect the client's message.

**Test.** One in [`tests/test_old_keys.py`](../tests/test_old_keys.py), which is expected to fail.
