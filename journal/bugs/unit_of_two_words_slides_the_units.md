# Units slid to other columns when one of them had two words

**Found by** an independent tester of [the first fix](units_slide_to_other_columns.md).

**How it showed.** With a blank under `id`, a unit such as `km s-1`, and no rule for each column, `dec` got `mas`, and every row was stored on the equator. So it was when a line between tabs lacked its first blank.

**Cause.** A line of units was believed if it had as many fields as there are columns, or ended early.

**Fix.** An id has no unit, so a line that gives it one is refused. A line that has slid under a first column of another name was still believed, which has [its own entry](units_slide_under_any_first_column.md).

**Test.** `tests/files/test_lost_blanks_and_masks.py`.

**Cost.** None is known.
