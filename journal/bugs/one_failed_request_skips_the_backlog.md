# One failed request makes Kafka's consumer skip its backlog

**Found by** an independent tester of the connectors.

**How it showed.** Two recorded nights with faults of the brokers lost 422 and 188 alerts. The consumer said that Kafka had deleted them.

**Cause.** It asked for both watermarks at a start, and skipped to the low one. If the first of those two requests fails, librdkafka can give the high mark twice.

**Fix.** It asks for the oldest offset in a request of its own, and only if its landmark is gone. The first message that it then reads is checked against the partition's first ([1131](../1131-a-place-is-only-a-short-cut.md)).

**Test.** `test_errors_of_the_broker_at_a_start_neither_end_the_consumer_nor_skip_anything` in [`test_places.py`](../../tests/kafka/test_places.py).

**Cost.** None.
