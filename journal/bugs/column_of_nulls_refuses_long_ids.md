# A column of nulls refused long ids

**Found by** an independent tester of the night's features.

**How it showed.** pandas made an empty `gaia_id` a column of floats, and the next visit's real ids were refused.

**Cause.** Whether integers could be kept as floats was asked before whether the column was empty, and before any value
had been seen.

**Fix.** A column that has held only nulls takes the given type before anything else is asked.

**Test.** `test_floats_that_were_all_null_give_way_to_long_ids`.

**Cost.** One more bit in what the ledger notes of a column.

**Independent check.** A tester found that null floats, then 18, then 18.5 were now refused. The ledger now notes that the
column began as floats, and it becomes floats again without `evolve` if no integer would be rounded.
