# A child that was forked during its parent's first ingest hung

**Found by** an independent tester of the embedded store. It came back in a full run of the tests on a busy machine.

**How it showed.** Five children of five never returned from an ingest, despite its timeout. After the first fix, 4 of 580 still hung when eight ran at once on two cores.

**The first cause.** pyarrow's first conversion of Python's values imports pandas under a lock. The child inherited that lock without the thread that held it.
Skyweave now makes that first conversion itself, and a fork waits for it (`python/skyweave/_forking.py`). Files and Arrow tables still import no pandas.

**The second cause.** gdb showed the children waiting in PyO3's `PyOnceLock`. PyO3 makes each attribute's name and each class on first use, and lets go of the GIL while it holds that value's lock.
So a thread that is waiting to fork is woken at just the wrong moment. The extension module has about 80 such values.

**Fix.** The import makes all that a call can reach, by converting one value of each kind (`python/native/src/first_uses.rs`).
To have a fork wait instead would need a guard round every call into the module, including the taking of its arguments, which PyO3 does before our code runs.

**Tests.** `test_a_child_that_is_forked_during_its_parents_first_ingest_can_ingest`, in `tests/embedded/test_processes.py`. `tests/embedded/test_first_uses.py` needs no race:
it finds those values in the module's symbols, makes calls of every kind, and checks that none of the values has changed.

**Cost.** One fork may wait until pandas has been imported.

The same runs also found [a race between two first batches](two_first_batches_refuse_each_other.md).

**Independent check.** An independent tester forked 120 children during their parents' first `submit`, first ingest of a file or an astropy table, and first `skyweave.match`. The first three held. **The last had [a hole](child_forked_in_the_first_match_hangs.md)**, which 5727d02d has too. In a further trial, 9 of 36 children hung in `skyweave.match`, waiting for the lock under which `tempfile` first finds its folder.
