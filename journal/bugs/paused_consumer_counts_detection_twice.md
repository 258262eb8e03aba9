# A consumer that is paused during a restore counts a detection twice

**Found by** reading the code of release 0.6, and shown by an independent tester of the connectors.

**How it showed.** A consumer slept through a restore, stored what its successor had stored, and took the repeats back. Their objects had counted them twice.

**Cause.** The batch was mended after its commit, and replacing a batch changes no object.

**Fix.** The commit is void, together with its changes to objects ([1130](../1130-the-commit-decides-whether-an-alert-is-new.md)).

**Test.** `test_alerts_that_a_rival_stores_after_the_look_are_stored_and_counted_once` in [`test_repeats.py`](../../tests/kafka/test_repeats.py), and `test_a_night_under_faults_keeps_every_promise` in [`test_night.py`](../../tests/kafka/test_night.py).

**Cost.** See [1130](../1130-the-commit-decides-whether-an-alert-is-new.md#what-it-costs).
