# A visit was refused for a column that had just been added

**Found by** an independent tester who ran a night.

**How it showed.** Just after `evolve`, about 14 of 20 visits whose match asked for the new column got `InvalidInput`.

**Cause.** The matches were compiled after the admission, on its stale state, and a failure was final.

**Fix.** They are part of [the one admission](../0522-only-the-latest-state-refuses.md), which is made again on the latest state before it refuses.

**Test.** `a_match_may_ask_for_a_column_that_has_just_been_added`, in `crates/cluster/tests/mishaps/behind.rs`, and the same by every route in `tests/cluster/test_admission.py`.

**Cost.** None for a sound visit.

**Independent check.** A developer who did not write the fix sent small and large visits whose condition named a column that another gateway had just added. All ten were stored.

**Independent check.** A tester used a column that had just been added through another gateway in a match's condition, in a 3,000-row visit's columns and in a plain batch. All twelve were accepted.
