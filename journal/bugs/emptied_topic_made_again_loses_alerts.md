# A topic that was emptied and is made again loses its first alerts

**Found by** an independent tester of the connectors.

**How it showed.** Retention emptied a topic, which was then made again. The running consumer went on at its old offset, and skipped 20 of 50 alerts.

**Cause.** Once its landmark was deleted, it took the next message that arrived as a landmark, and that agreed with itself.

**Fix.** Without a landmark, the partition's very first message must be one that has arrived or is still to come ([1131](../1131-a-place-is-only-a-short-cut.md)).

**Test.** `test_a_topic_that_was_emptied_and_is_made_again_is_read_from_its_beginning` in [`test_places.py`](../../tests/kafka/test_places.py).

**Cost.** A partition without a landmark costs one more request to Kafka every ten seconds.
