# A widened column dropped the star at the cut

**Found by** an independent tester.

**How it showed.** `mag >= 17.3` kept a 32-bit 17.3, until a batch of doubles had widened the column.

**Cause.** The constant took the precision of the catalog's present type, and the old row had become 17.299999237.

**Fix.** [Such a column is marked](../1151-doubles-that-had-32-bits.md), and both forms of a constant count as equal to it there.

**Test.** `test_a_column_that_took_both_sizes_of_float_keeps_each_star_at_the_cut`, in `tests/test_same_numbers.py`.

**Cost.** A marked column is compared twice.
