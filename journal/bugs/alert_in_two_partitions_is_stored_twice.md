# An alert in two partitions is stored twice

**Found by** reading the code of release 0.6, and shown by an independent tester of the connectors.

**How it showed.** Two consumers got the same alerts at once, from two partitions, and both stored them.

**Cause.** Only the threads of one process were kept apart between the look and the commit.

**Fix.** The ledger voids a commit if a batch since its look has one of its alerts ([1130](../1130-the-commit-decides-whether-an-alert-is-new.md)).

**Test.** `test_alerts_that_a_rival_stores_after_the_look_are_stored_and_counted_once` in [`test_repeats.py`](../../tests/kafka/test_repeats.py), and `test_a_ledger_of_the_first_level_takes_no_alert_twice_either` in [`test_repeats.py`](../../tests/kafka/test_repeats.py).

**Cost.** See [1130](../1130-the-commit-decides-whether-an-alert-is-new.md#what-it-costs).
