# One rare sort key beside a GROUP BY was refused

**Found by** a developer, while mending [a wider bug](sort_beside_group_key_with_subquery.md).

**How it showed.** The statement was refused with the false reason that a column must be in the `GROUP BY`.

**Cause.** That fix works on the statement's text, where the places after a `*` are not yet known.

**Fix.** A sort key that computes with such a value is now selected under a hidden name, and the rows are sorted by that. DataFusion resolves the places itself, and finds the group's key inside a selected value by what it is.

**What was not chosen.** Counting the columns of the `*` could miscount those of a subquery, and would then group by the wrong value. Taking every such value for a key could let DataFusion confuse its subquery with a selected column of the same name.

**With `DISTINCT`.** At first that was left as it was, for a hidden column could change which rows are distinct. It cannot if it is computed only from what is selected, so such a key is now selected too.

**Test.** The statements under "A part of a sort key may be a key of the groups" in `tests/test_forms.sql`. Those with a `*` fail without the fix.

**Independent check.** An independent tester ran 24 such statements, half of them with `DISTINCT`, and 20 agreed with DuckDB. The other four met **a neighbouring refusal**, which 5727d02d has too and which needs no subquery. With `DISTINCT` and a `*`, `ORDER BY count(*)` was told that the count must be selected, though it was. Sorting by its alias worked.
