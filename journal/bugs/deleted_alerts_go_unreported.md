# Alerts that Kafka has deleted go unreported

**Found by** an independent tester of the connectors.

**How it showed.** Retention deleted ten unread alerts of a partition that had no stored batch, and nothing said so.

**Cause.** Such a partition had no place, and was always read from its beginning.

**Fix.** Every partition commits a place, with the offset at which it was first read. After a restore or a drop, what Kafka has deleted since that offset is reported ([1131](../1131-a-place-is-only-a-short-cut.md)).

**Test.** `test_what_kafka_deleted_is_reported_for_a_partition_that_has_no_batch` in [`test_places.py`](../../tests/kafka/test_places.py).

**Cost.** After a drop, a consumer with no topic for bad messages now stops if Kafka has deleted some of the lost alerts. A new `group.id` begins afresh.
