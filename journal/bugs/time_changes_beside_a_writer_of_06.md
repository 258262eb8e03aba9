# A time gave two versions beside a writer of release 0.6

**Found by** an independent tester.

**How it showed.** While a program of release 0.6 wrote to an embedded store, some times that this release had answered later gave the next version.

**Cause.** The reader waited for a lock that shows commits, which release 0.6 never takes.

**Fix.** Until the upgrade is finished, a query for a recent time writes an entry, as it did in release 0.6. It does not in a copy, in a store that has no times yet, or if it would be the first to use a doubtful time.

**Test.** `test_an_answered_time_is_closed_to_the_writers_of_release_0_6` in `tests/embedded/test_wrong_clocks.py`.

**Cost.** One write for such a query, until `upgrade finish`.
