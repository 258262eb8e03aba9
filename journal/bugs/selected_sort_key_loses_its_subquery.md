# A sort key that was also selected had its subquery taken for something else

**Found by** a developer, from an independent tester's hint that a key seemed to be ignored. Commit 5aa71dc has it too.

**How it showed.** With `d` standing for `avg(mag) - (SELECT avg(mag) FROM a)`, the statement `SELECT band, avg(mag), d FROM a GROUP BY band ORDER BY d` had the right rows, but was not sorted by `d`. Nothing was said.
The tester's form had a subquery called `n` as a key of its groups, and `ORDER BY n + (SELECT ...) DESC`.

**Cause.** DataFusion replaces each part of a key by the selected column of the same name, so the key became `avg(mag) - avg(mag)`.
[An earlier fix](order_takes_a_subquery_for_an_aggregate.md) and the renaming in `sql/src/exact/sorts.rs` keep such names apart. But a key whose text was also selected was not renamed, in the belief that it would be found whole.
Beside a `GROUP BY`, that holds only if it has an `AS` or is a key of the groups.

**Fix.** Such a key now sorts by the place of what is selected (`sort_by_places`, in `exact/rephrase.rs`).
If that place is not known because of a `*`, or the key uses a name given by `AS` and so may mean something else, its subqueries are renamed like any others (`goes_by_name`, in `exact/sorts.rs`).

**Test.** The four statements under "A subquery in a key that is also selected" in `tests/test_forms.sql`, and the refusal that uses `_OF_ROW` in `tests/test_forms.py`. All were seen to fail first.

**Cost.** In those last two cases a correlated subquery, an `IN` or an `EXISTS` is refused, as in any other `ORDER BY`. Give the value an `AS`, and sort by that.

**Independent check.** 3,984 random statements with subqueries in their values, groups and sort keys had DuckDB's rows and order, and none had others. But 105 more were refused with the false reason that a column must be in the `GROUP BY`. In those that were looked at, a key of the groups had a subquery and was only a part of a sort key, as in `GROUP BY n - (SELECT ...) ORDER BY -(n - (SELECT ...))`.
