# A broker's fault at a rebalance kills the consumer

**Found by** an independent tester of the connectors.

**How it showed.** In a night with faults of the brokers, consumers died 14 times with a bare `KafkaError`.

**Cause.** Before Python 3.12, confluent-kafka loses the type of an exception that passes through the callback of a rebalance.

**Fix.** The callback keeps its exception, which is raised once `poll` has returned.

**Test.** `test_errors_of_the_broker_at_a_start_neither_end_the_consumer_nor_skip_anything` in [`test_places.py`](../../tests/kafka/test_places.py).

**Cost.** None.
