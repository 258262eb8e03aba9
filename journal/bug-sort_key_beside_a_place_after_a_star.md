# One rare sort key beside a GROUP BY is refused

**This is open** for a `SELECT DISTINCT`, and fixed otherwise. It is a refusal, and nothing is lost.

**Found by** a developer, while mending [a wider bug](bug-sort_beside_group_key_with_subquery.md).

**How it showed.** The statement was refused with the false reason that a column must be in the `GROUP BY`.

**Cause.** That fix works on the statement's text, where the places after a `*` are not yet known.

**Fix.** A sort key that computes with such a value is now selected under a hidden name, and the rows are sorted by that. DataFusion resolves the places itself, and finds the group's key inside a selected value by what it is.

**What was not chosen.** Counting the columns of the `*` could miscount those of a subquery, and would then group by the wrong value. Taking every such value for a key could let DataFusion confuse its subquery with a selected column of the same name.

**What remains.** A hidden column would change a `SELECT DISTINCT`, so that is left as it was. There, give the key an `AS`, and sort by that.

**Test.** The first two statements under "A part of a sort key may be a key of the groups" in `tests/test_forms.sql`.
What remains is shown by [`sort_key_beside_a_place_after_a_star.py`](../tests/known_issues/sort_key_beside_a_place_after_a_star.py), which is expected to fail.
