# A child that was forked during its parent's first ingest hung

**Found by** an independent tester of the embedded store.

**How it showed.** Five children of five never returned from an ingest, despite its timeout.

**Cause.** pyarrow's first conversion of Python's values imports pandas under a lock. The child inherited that lock without the thread that held it.

**Fix.** Skyweave makes that first conversion itself, and a fork waits for it (`python/skyweave/_forking.py`). Files and Arrow tables still import no pandas.

**Test.** `test_a_child_that_is_forked_during_its_parents_first_ingest_can_ingest`, in `tests/embedded/test_processes.py`.

**Cost.** One fork may wait until pandas has been imported.

**This is open again.** The test's child hung in one full run of the tests on a busy machine. The cause is not known. The test still runs unchanged, but is marked as expected to fail.
