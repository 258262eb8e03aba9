# With one file on both sides, the right side's unit is ignored

**This is open.** It has not been fixed yet.

**Found by** a developer or a tester (the record does not say which).

**How it shows.** `skyweave match a.csv a.csv --left-unit deg --right-unit rad` finds no pair, where the same command with a copy of the file finds one.

**Cause.** `source` in `cli/src/arguments/sides.rs` takes two sides for a self-match if they name the same columns of one file. It does not compare their stated units.

**Test.** [`one_file_on_both_sides_ignores_the_right_unit.py`](../tests/known_issues/one_file_on_both_sides_ignores_the_right_unit.py), which is expected to fail.
