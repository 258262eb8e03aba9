# A subquery could not use an outer column whose type had been widened

**Found by** a developer or a checker (the record does not say which).

**How it showed.** A column from a `UNION` or a `CASE` of several types was refused in a subquery, with the advice to
cast it. Once [decimals met floats as doubles](decimals_against_doubles.md), that caught more statements. It has no
script.

**Cause.** The subquery's casts were chosen for the type that the column seemed to have before it was settled.

**Fix.** Subqueries are settled after the columns around them, and are told their types (`sql/src/exact/types.rs`). The
refusal has gone.

**Test.** The statement under "A subquery sees a column of the outer row" in `tests/test_forms.sql`, which used to be a
test of the refusal, and the last case of `test_a_decimal_and_a_float_meet_as_doubles` in `tests/test_decimals.py`.

**Cost.** None.

**Independent check.** Outer columns from a `CASE`, a `ceil` and a `coalesce` of a decimal and a double gave DuckDB's rows in an `EXISTS`,
a count and an `IN`. The changed test is stricter: the same statement must now have DuckDB's answer, and the random statements no longer excuse the refusal.
