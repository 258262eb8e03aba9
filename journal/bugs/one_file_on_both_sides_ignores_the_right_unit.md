# With one file on both sides, the right side's unit was ignored

**Found by** a developer or a tester (the record does not say which).

**How it showed.** `skyweave match a.csv a.csv --left-unit deg --right-unit rad` found no pair, where the same command with a copy of the file found one.

**Cause.** `source` in `cli/src/arguments/sides.rs` takes two sides for a self-match if they name the same columns of one file. It did not compare their stated units.

**Fix.** Two units for the same columns are refused, as they already were in Python. To match them as two tables would pair each row with itself whenever the units came to the same.

**Test.** `test_one_file_on_both_sides_cannot_have_two_units`, in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**Cost.** A self-match with only `--right-unit` must say `--unit`.
