# Idle forked workers kept a store from freeing anything

**Found by** an independent tester of the embedded store.

**How it showed.** A program opened a store, started a pool of workers and closed the store. No opening freed an expired catalog while the pool lived.

**Cause.** The children had inherited the descriptors that held the store's locks.

**Fix.** The process that opened the store lets go of the locks explicitly, which frees them in its children too. A child never does.

**Test.** `test_a_forked_child_neither_keeps_its_parents_store_in_use_nor_lets_go_of_it`, in `tests/embedded/test_processes.py`.

**Cost.** None.

**What remains.** If the parent is killed, its children keep the store in use until they end.

**Independent check.** An independent tester started the pool while a result was half read. The space was freed by the next opening, whether the parent closed its `Sky` or only discarded it. It was also freed when the parent kept the store open and went on sending batches.
