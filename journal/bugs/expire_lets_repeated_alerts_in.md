# An expiry lets repeated alerts in

**Found by** an independent tester of the connectors.

**How it showed.** While another program called `expire`, the consumer stored alerts that the catalog had.

**Cause.** The look's version expired before its answer was read, and every `NotFound` was taken to mean that there was no catalog yet.

**Fix.** The look is made again if the catalog exists. A look that found no catalog has version 0, so the ledger voids its commit if there is one ([1130](../1130-the-commit-decides-whether-an-alert-is-new.md)).

**Test.** `test_a_look_whose_version_expires_is_made_again` in [`test_repeats.py`](../../tests/kafka/test_repeats.py).

**Cost.** None.
