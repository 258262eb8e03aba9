# A query converted a store of release 0.5

**Found by** an independent tester.

**How it showed.** After one query by the new release, release 0.5 refused the store.

**Cause.** Opening a store tidied it, and the first entry converts a ledger.

**Fix.** A store that has not been converted is not tidied or swept.

**Test.** `test_reading_its_store_converts_nothing_and_gives_a_time_the_same_answer` in `tests/upgrade/test_release_1bbd0934.py`. `test_its_packs_are_rewritten_so_that_they_say_whose_they_are` now converts its store first, for rewriting the packs shut the old release out too.

**Cost.** Such a store is converted in memory at each opening until it is written to.
