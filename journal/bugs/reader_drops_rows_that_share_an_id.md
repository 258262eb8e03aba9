# A reader of the published topic drops rows that share an id

**Found by** an independent tester of the connectors.

**How it showed.** Two rows of one batch had one id. A reader that dropped repeats by version and id, as the guide said, lost the second.

**Cause.** A message had nothing else that named its row.

**Fix.** The second such row has `"occurrence": 2`, and so on, in an order that depends only on the rows. We did not number all rows of a batch, because a withdrawal would shift those numbers once the version has expired. The field is left out of a first occurrence, so a message that release 0.6 sent is still known again.

**Test.** `test_rows_that_share_an_id_are_told_apart_whatever_their_own_object_ids` in [`test_publishing.py`](../../tests/kafka/test_publishing.py).

**Cost.** Readers should compare one more field.
