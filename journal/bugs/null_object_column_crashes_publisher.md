# A column `object_id` of nulls crashes the publisher

**Found by** an independent tester of the connectors.

**How it showed.** The publisher crashed at every start on a batch whose own column `object_id` had only nulls, or lists.

**Cause.** It counted that column's distinct values, and used them as keys, whatever their type.

**Fix.** It looks for objects only if the catalog has any and the column has integers. A nested column is no key.

**Test.** `test_rows_that_share_an_id_are_told_apart_whatever_their_own_object_ids` in [`test_publishing.py`](../../tests/kafka/test_publishing.py).

**Cost.** None.
