# A store that was only read never retracted if its machine restarted daily

**Found by** an independent tester.

**How it showed.** A catalog kept batches that were long past their time, through any number of restarts.

**Cause.** A retraction was never the first entry to use a doubtful time, and each restart makes the time doubtful for a day.

**Fix.** A jump is accepted for that entry's own time if the store has surely been idle for at least as long. The idle time grows with each restart, so the retraction comes. Which batches are old is still judged by the sure time. Dating the retraction by the sure time was rejected, because times that had been answered would then give another version.

**Test.** `test_and_on_a_machine_that_is_restarted_between_any_two_reads` in `tests/embedded/test_wrong_clocks.py`.

**Cost.** A machine that starts with a fast clock can date one retraction ahead, by no more than the store had been idle.
