# Withdrawn and retracted alerts return from a mirror

**Found by** reading the code of release 0.6, and shown by an independent tester of the connectors.

**How it showed.** After a move to a mirror with other offsets, the consumer stored alerts again that had been withdrawn or retracted.

**Cause.** The look saw only the rows that the catalog shows.

**Fix.** A batch's record keeps a hash of each alert, and the gateway refuses those of batches that have lost rows ([1130](../1130-the-commit-decides-whether-an-alert-is-new.md)). An alert that was stored at level 1 can still return, if its batch was retracted and has expired.

**Test.** `test_an_alert_that_was_taken_out_does_not_return` in [`test_repeats.py`](../../tests/kafka/test_repeats.py), and `test_nor_does_one_that_aged_or_whose_record_is_in_a_file` in [`test_repeats.py`](../../tests/kafka/test_repeats.py).

**Cost.** See [1130](../1130-the-commit-decides-whether-an-alert-is-new.md#what-it-costs).
