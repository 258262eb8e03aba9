# A restore lets repeated alerts in

**Found by** an independent tester of the connectors.

**How it showed.** A store was restored between the consumer's look and the reading of its answer. The consumer then stored alerts that the restored catalog had.

**Cause.** As in [the same bug with an expiry](expire_lets_repeated_alerts_in.md), `NotFound` was taken to mean that there was no catalog.

**Fix.** The look is made again. The ledger also voids a commit whose look was at a version that the restore has lost ([1130](../1130-the-commit-decides-whether-an-alert-is-new.md)).

**Test.** `test_a_look_whose_version_expires_is_made_again` in [`test_repeats.py`](../../tests/kafka/test_repeats.py), and `test_a_night_under_faults_keeps_every_promise` in [`test_night.py`](../../tests/kafka/test_night.py).

**Cost.** None.
