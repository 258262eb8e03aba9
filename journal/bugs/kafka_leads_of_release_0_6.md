# Smaller faults of Kafka's commands

**Found by** an independent tester of the connectors, who had no script for them.

**How it showed.** During restores, a published object had only its id. A missing `removals_topic` made the publisher send the same rows for ever, and a saved result made it begin again for ever. A pattern with `\d` matched no topic. An alert's own field was dropped if its detection had one of that name. A time that was out of range was published as junk text. A schema with a huge `fixed` took that much memory.

**Cause.** The first took every `NotFound` to mean that the catalog has no objects. The others were inputs that nothing checked.

**Fix.** The receipt now says whether there are objects, and a `NotFound` makes the publisher begin again. It waits for both its topics before it sends anything, and refuses a saved result. The pattern is refused, the field is stored as `alert_NAME`, the time is null, and the message with the huge field is bad. The consumer also puts alerts with one id in different batches, so that each gets its own pairs.

**Test.** `test_an_object_is_never_left_out_because_its_version_went_while_it_was_read` in [`test_publishing.py`](../../tests/kafka/test_publishing.py), and `test_no_row_is_sent_until_there_is_a_topic_for_removals` in [`test_publishing.py`](../../tests/kafka/test_publishing.py), and `test_alerts_with_one_id_get_their_own_pairs_and_keep_a_field_that_has_a_namesake` in [`test_consuming.py`](../../tests/kafka/test_consuming.py).

**Cost.** With matches, a stream whose ids often repeat is stored in smaller batches.
