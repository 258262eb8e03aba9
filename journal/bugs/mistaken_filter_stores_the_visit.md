# A visit was stored with a condition that could never work

**Found by** an independent tester of the night's features.

**How it showed.** `mjd > '2026-01-01'`, on a column of floats, was not refused. The visit was stored, and its table
could never be read.

**Cause.** The constant was cast only when rows were tested.

**Fix.** A compiled condition is evaluated once on no rows, which casts all its constants.

**Test.** `test_a_visit_is_refused_for_a_condition_that_no_row_could_be_tested_by`.

**Cost.** One more evaluation when a condition is compiled, which a night's batches share.

**Independent check.** A developer who did not write the fix sent small and large visits with two other conditions that mix numbers and text. All ten were `InvalidInput`.

**Independent check.** A tester found that mjd in (60000, '2026-01-01'), the same with a column in the list, and n % 0 = 1 still store the visit with a table that cannot be read. The same mistake with OR, BETWEEN, CASE or both sides was refused. That has [its own entry](mistaken_list_stores_the_visit.md).
