# A header in a comment was refused for its H band

**Found by** an independent tester, in a fix that was not yet released.

**How it showed.** A file that began with `# id J H ra dec` was said to have no header.

**Cause.** Any word before the position that could be a unit was taken for one.

**Fix.** `H`, `HR`, `rad` and abundances such as `[Fe/H]` are names if they come before both halves of the position.

**Test.** `test_a_name_before_the_position_in_a_comment_is_not_taken_for_a_unit`, in `tests/files/test_travelling_units.py`.

**Cost.** None.
