# A held result changed when a copy with other motions or names was served

**Found by** an independent tester of the operator's tools.

**How it showed.** A match was answered from a copy that had taken other columns for the proper motion, and a search from one that had given its name to another result.

**Cause.** A version's digest left out the columns of motion, and had only each table's first name.

**Fix.** It has both. The digests of other catalogs are unchanged.

**Test.** `test_a_held_result_is_not_answered_by_a_twin`, in `tests/backup/test_twins.py`.

**Cost.** In a store that has such a table, a result or a follower that is held across the upgrade is refused once.

**Independent check.** A tester served copies that differed in error columns, epochs, ids, retractions or saved rows, and those were refused. A copy with the same numbers but errors or motions in another unit answered a held match with no pair in place of one. That has [its own entry](twin_with_other_units_answers_a_held_match.md).
