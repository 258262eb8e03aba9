# The root of a negative variance paired a row with its neighbours only

**Found by** the developer of [joins whose radius comes from a column](../0204-a-radius-from-a-column.md).

**How it showed.** `power(a.v + b.v, 0.5)` is a NaN if a variance is -999, and in SQL every distance is below a NaN. As a selected value the comparison held for every pair, but a join gave only the near ones.
The issue was recorded for `sqrt`. That does not show it, for `sqrt` of a negative number is an error.

**Cause.** The bound on the radius took the size of each term under the root, and not its sign.

**Fix.** Under `power`, a row whose term is negative has no bound. A difference there is not planned onto cells at all (`sql/src/cells/radii.rs`).

**Test.** `test_the_root_of_a_negative_variance_pairs_rows_as_it_does_anywhere_else`, in `tests/test_radii_of_rows.py`. It fails without the fix.

**Cost.** Such a row now gets very many pairs, as one whose own radius is a NaN always did. Leave it out with `a.v >= 0`. A large join with a difference under `power` needs `sqrt`, or a constant bound.
