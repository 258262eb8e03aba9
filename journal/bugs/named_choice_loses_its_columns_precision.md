# A named choice lost its column's precision

**Found by** an independent tester.

**How it showed.** `greatest(err, 0.02) <= 0.1` kept a 32-bit 0.1, but not once a `WITH` had named that value.

**Cause.** The choice is a double, and a comparison looked through it only within one expression.

**Fix.** [The column that it makes is marked](../1151-doubles-that-had-32-bits.md). So is a `UNION` of 32-bit floats with constants.

**Test.** `test_a_named_choice_has_the_precision_of_its_column`, in `tests/test_same_numbers.py`.

**Cost.** A marked column is compared twice.
