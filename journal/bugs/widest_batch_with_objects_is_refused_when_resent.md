# The widest batch with objects was refused when it was sent again

**Found by** an independent tester.

**How it showed.** A batch of 10,000 columns with `associate` was stored. Its repeat was a `Conflict`, and every later batch was `InvalidInput`.

**Cause.** A first batch was measured without the column `object_id` that the store adds, and all others with it.

**Fix.** A table may have as many columns as its catalog has already. To refuse the first batch instead would have left such catalogs of release 0.6 closed.

**Test.** `test_the_widest_batch_can_be_sent_again_though_it_is_given_a_column_of_objects` failed on release 0.6.

**Cost.** None.
