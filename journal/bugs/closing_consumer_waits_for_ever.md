# Kafka's consumer hangs while it begins again

**Found by** the recorded night from topic to topic, in 2 of about 20 long runs.

**How it showed.** A consumer that had just started met a restore. It logged nothing more, and stored nothing for the three minutes that the night waited.

**Cause.** It was closing its client in order to begin again, while an assignment was waiting. librdkafka delivers that during the close. The callback asked for the committed offsets, and a group that is ending may never answer. Release 0.6 asks in the same place.
We first blamed the mock broker, whose source shows that it can drop a member that waits to join. A trial with bare clients never hung, and a dump of the stack then showed the real cause.

**Fix.** The callback does nothing once the consumer is closing.

**Test.** `test_a_consumer_that_is_closing_asks_nothing_about_an_assignment` in [`test_troubles.py`](../../tests/kafka/test_troubles.py).

**Cost.** None.
