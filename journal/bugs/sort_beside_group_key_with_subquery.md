# A sort key was refused if a part of it was a group's key with a subquery

**Found by** an independent tester of the fixes.

**How it showed.** With `k` standing for `floor(mag - (SELECT min(mag) FROM a))`, a statement that ended in `GROUP BY k ORDER BY -k` was refused, with the false reason that `mag` must be in the `GROUP BY`.

**Cause.** The subqueries of a sort key are renamed, so that DataFusion [does not take them for something else](selected_sort_key_loses_its_subquery.md). A key was spared only if the whole of it was a key of the groups. So the renamed part no longer equalled the group's key.

**Fix.** Any part that is a key of the groups is spared, whether the `GROUP BY` writes it out, or gives its place or its name, or says `ALL` (`groups_with_subqueries`, in `sql/src/exact/sorts.rs`).

**Test.** The statements under "A part of a sort key may be a key of the groups" in `tests/test_forms.sql`. They were seen to fail first.

**Cost.** None. If the `GROUP BY` gives such a key by a place that follows a `*`, it is still not recognised. Give the key an `AS`, and sort by that.

**Independent check.** Among 4,000 random grouped statements were keys with subqueries, grouped by their text, place or name or by `ALL`, and used inside sort keys. None that had been answered was now refused, and none differed from DuckDB unless an `AS` had a column's name.
