# The time of a store of release 0.5 kept moving

**Found by** an independent tester.

**How it showed.** In such a store, a time that had been answered was `NotFound` at the next opening.

**Cause.** Until the first write, each process took its own opening for the upgrade.

**Fix.** The first opening notes its time, with the store's version, in the file `clock`. Later openings and the first write go by that.

**Test.** `test_reading_its_store_converts_nothing_and_gives_a_time_the_same_answer` in `tests/upgrade/test_release_1bbd0934.py`.

**Cost.** None.

**What remains.** A store whose folder cannot be written has nowhere to note it.
