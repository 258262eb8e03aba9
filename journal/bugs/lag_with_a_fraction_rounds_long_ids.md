# `lag` with a fractional default rounded long ids

**Found by** an independent tester of the manual's warnings.

**How it showed.** `lag(id, 1, 1.5)` gave doubles that named other stars.

**Cause.** The column was cast to the only type that holds the default, with no look at its values.

**Fix.** The cast is checked, so small integers work as before and a long id is an error with a remedy. No type holds both a long id and `1e30` or a NaN.

**Test.** `test_a_default_that_needs_doubles_does_not_round_a_long_id`, in `tests/test_defaults.py`, replaces a test that pinned the rounding. It fails on 5727d02d.

**Cost.** None.

**Independent check.** A tester read the change and tried other cases of its kind, and found nothing.
