# A broker that hangs is taken for a wrong password

**Found by** an independent tester of the connectors.

**How it showed.** A broker hung while the consumer signed in again, and the consumer stopped with exit code 4.

**Cause.** librdkafka gives every failure of a handshake the code for a failure of authentication. Only two of the local causes were excused.

**Fix.** Any local cause is a passing fault ([1131](../1131-a-place-is-only-a-short-cut.md)).

**Test.** `test_only_an_answer_of_the_broker_refuses_a_sign_in` in [`test_troubles.py`](../../tests/kafka/test_troubles.py).

**Cost.** None.
