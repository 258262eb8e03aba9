# A `where` could not add whole days to a date

**Found by** an independent tester.

**How it showed.** `night >= DATE '2026-12-20' - 3` was refused, because "a date can move only by constant whole days".

**Cause.** The check wanted a literal. A statement's constants are folded before it, and a condition's are not.

**Fix.** The check folds the step itself.

**Test.** The conditions with `DATE '2025-06-06' - 3` and `(1 + 1)` in `tests/test_same_numbers.py`.

**Cost.** None.
