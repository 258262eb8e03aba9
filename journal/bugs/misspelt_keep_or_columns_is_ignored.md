# A misspelt name in `keep` or `columns` is ignored

**Found by** an independent tester of the connectors.

**How it showed.** Alerts were stored without their history, and messages were published without their ids, with no word of it.

**Cause.** Each field was only tested for being among the names.

**Fix.** The consumer stops unless some alert or the catalog has each name in `keep`. The publisher stops unless the catalog has each of its `columns`.

**Test.** `test_a_mistake_in_the_settings_stops_the_consumer_and_skips_nothing` in [`test_troubles.py`](../../tests/kafka/test_troubles.py), and `test_nothing_is_sent_with_settings_that_do_not_suit_the_catalog` in [`test_publishing.py`](../../tests/kafka/test_publishing.py).

**Cost.** A name can no longer be listed before any alert has it.
