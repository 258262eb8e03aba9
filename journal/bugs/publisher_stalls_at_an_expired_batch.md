# The publisher stalls at an expired batch

**Found by** the recorded night from topic to topic, in three of four long runs, before the release.

**How it showed.** The publisher was behind when rows were withdrawn and its next batch expired. It then began again every second, for ever.

**Cause.** The fix for [batches that were followed short](expired_batch_is_followed_short.md) refuses to give such a batch unless a version is named. The publisher had relied on getting the rows that are left.

**Fix.** It names the last version that has the batch. So does the consumer, which had fallen back on reading its partition again.

**Test.** `test_what_is_left_of_an_expired_batch_is_sent` in [`test_publishing.py`](../../tests/kafka/test_publishing.py).

**Cost.** One or two more calls for each batch that has expired.
