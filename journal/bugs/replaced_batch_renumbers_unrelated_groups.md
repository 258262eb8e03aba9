# Replacing a batch gave other ids to unrelated groups

**Found by** an independent tester of matches.

**How it showed.** After a first visit was replaced, every later group had another id, and the old ids belonged to other
objects.

**Cause.** A group's id counted the earlier rows that the version shows, and not all that were stored.

**Fix.** The ledger already keeps the size of each retracted batch, and those are counted too. The first attempt changed
nothing, because a grouping of one round added up its counts twice, which had been harmless while they began empty.

**Test.** `test_groups_keep_their_ids_when_an_earlier_batch_is_replaced`.

**Cost.** In a catalog that already has a retraction, the ids change once, back to what they were before it.

**Independent check.** Two catalogs were grouped. One batch was then retracted and another replaced, and their versions were expired. The other groups kept their ids each time, and the new row got an unused one.
