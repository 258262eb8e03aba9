# A named choice lost its column's precision

**Found by** an independent tester.

**How it showed.** `greatest(err, 0.02) <= 0.1` kept a 32-bit 0.1, but not once a `WITH` had named that value.

**Cause.** The choice is a double, and a comparison looked through it only within one expression.

**Fix.** [The column that it makes is marked](../1151-doubles-that-had-32-bits.md). So is a `UNION` of 32-bit floats with constants.

**What we missed at first.** A result that the nodes saved took its columns from their plan, which drops the labels of computed columns. It now takes the statement's own. `IS DISTINCT FROM` and a constant in quotes were missed too.

**Test.** `test_a_named_choice_has_the_precision_of_its_column`, in `tests/test_same_numbers.py`.

**Cost.** A marked column is compared twice.
