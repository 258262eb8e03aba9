# A new topic that is written in transactions loses its first alerts

**Found by** an independent tester of the connectors.

**How it showed.** A topic was made again during a round. The consumer committed its old offset to the new topic, began again, and went on from there.

**Cause.** It took a gap at its last stored offset for compaction if a later offset had been committed. Kafka takes a commit by the topic's name, so that proves nothing.

**Fix.** A missing landmark always means reading from the beginning ([1131](../1131-a-place-is-only-a-short-cut.md)).

**Test.** `test_an_offset_that_was_committed_for_the_old_topic_skips_nothing_of_the_new` in [`test_places.py`](../../tests/kafka/test_places.py).

**Cost.** If compaction takes the last message that was read, the partition is read again, and its bad messages are reported again.
