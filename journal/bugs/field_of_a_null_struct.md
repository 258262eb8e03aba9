# A field of a null struct was read as 0

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `field_of_a_null_struct.py` showed it. `fit.flag = 0` chose rows that had no fit, and `avg(fit.mag)`
counted them, in SQL and in a `where`.

**Cause.** DataFusion's `get_field` gives the child array without its parent's nulls.

**Fix.** Our own function takes its place, and applies them (`query/src/fields.rs`).

**Test.** `test_a_field_of_a_null_structure_is_null` in `tests/test_nested_columns.py`.

**Cost.** The plans that go to the nodes name a new function, so gateways and nodes must be of one version.

**Independent check.** Its script passes. Fields of nested structs, and of structs from an outer join, a match, `lag`,
`CASE`, a union and `first_value`, had DuckDB's answers in conditions, groups, orders and joins.
