# A consumer that is paused during a restore leaves alerts stored twice

**Found by** an independent tester of the connectors.

**How it showed.** A consumer with two partitions slept through a restore. It woke, stored what its successor had stored, and never took that back.

**Cause.** An error in one partition ended the round before the repeats of the other were taken back.

**Fix.** Its commit is now void, so there is nothing to take back, and that code is deleted ([1130](../1130-the-commit-decides-whether-an-alert-is-new.md)).

**Test.** `test_alerts_that_a_rival_stores_after_the_look_are_stored_and_counted_once` in [`test_repeats.py`](../../tests/kafka/test_repeats.py), and `test_a_night_under_faults_keeps_every_promise` in [`test_night.py`](../../tests/kafka/test_night.py).

**Cost.** See [1130](../1130-the-commit-decides-whether-an-alert-is-new.md#what-it-costs).
