# A wrong setting sends every alert to the topic for bad messages

**Found by** an independent tester of the connectors.

**How it showed.** With a misspelt `detection`, `id` or `ra`, or with no registry, every alert was reported as bad. The mended consumer went on after them.

**Cause.** Whatever could not be read was blamed on the message.

**Fix.** A message that other settings might store is blamed only if these have worked for another ([1131](../1131-a-place-is-only-a-short-cut.md)). That also covers settings under which the store refuses every row.

**Test.** `test_a_mistake_in_the_settings_stops_the_consumer_and_skips_nothing` in [`test_troubles.py`](../../tests/kafka/test_troubles.py), and `test_settings_under_which_the_store_refuses_every_alert_skip_none` in [`test_troubles.py`](../../tests/kafka/test_troubles.py).

**Cost.** If the first message under new settings is such a misfit, and no sound one comes within five seconds, the consumer stops.
