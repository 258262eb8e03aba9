# Closing did not let go of a store after a batch with objects

**Found by** an independent tester of the embedded store.

**How it showed.** After an ingest with `associate`, the store stayed in use until Python next collected cycles. No opening was alone meanwhile, so nothing was tidied.

**Cause.** The function that reads a receipt's objects was put in a dict that it held itself, and it held the store too.

**Fix.** It goes straight into the receipt (`python/skyweave/sky.py`).

**Test.** `test_closing_lets_go_of_a_store_after_a_batch_with_objects`, in `tests/embedded/test_freeing.py`.

**Cost.** None.
