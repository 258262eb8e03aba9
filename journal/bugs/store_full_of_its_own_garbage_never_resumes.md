# A store that was full of its own garbage never took another batch

**Found by** an independent tester of the embedded store.

**How it showed.** The disk filled while less than half of it held live rows. Each batch was then refused until the store was opened again.

**Cause.** Garbage was collected only after 32 more entries, and a refused batch adds none.

**Fix.** The store remembers a write that found no room. While there is still none, the next batch or part collects, however few entries there have been.
If other files have left no room even for an entry, a lone opening now deletes the garbage without one, after reading the replacements.

**Test.** `test_a_store_that_is_full_of_its_own_garbage_frees_it_while_it_is_open` and the test before it, in `tests/embedded/test_disk.py`.

**Cost.** None.

**What remains.** Collections are ten seconds apart, so batches can be refused for about twenty. Collecting while the store is open adds entries, and so needs the reserve that the store leaves free.

**Independent check.** An independent tester filled a disk of 200 MiB from three catalogs in turn, and kept on sending. The store resumed six times, each within 20 s, and stopped for good only with 185 MB of values stored. A new opening then freed nothing, and the counts added up to the acknowledged rows.
