# A message that the broker refuses is overtaken

**Found by** an independent tester of the connectors.

**How it showed.** The broker refused one request of the publisher and took the next ones. The refused rows came last.

**Cause.** Idempotence keeps the order only among messages that succeed.

**Fix.** The producer stops at its first failure, and has one request on its way to each broker ([1131](../1131-a-place-is-only-a-short-cut.md)).

**Test.** `test_no_row_overtakes_one_that_the_broker_has_refused` in [`test_publishing.py`](../../tests/kafka/test_publishing.py).

**Cost.** A publisher sends at most one request, of up to 1 MB, to each broker in each round trip.
