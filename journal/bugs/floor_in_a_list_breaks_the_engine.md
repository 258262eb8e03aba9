# The floor of a coalesce of decimals, in the list of an IN, was refused as having broken the engine

**Found by** a run of random SQL statements.

**How it showed.** One statement of [a long random run](../richer-random-statements.md) failed with "the statement broke the SQL engine". It was seed 30131084 of world 3013.
`floor_in_a_list_breaks_the_engine.py` was a shorter form of it. Only that statement failed, and no answer was wrong. 5aa71dc has it too, and `ceil` did the same.

**Cause.** DataFusion tries each item of a list on no rows, to see whether it is a constant. The `coalesce` then gives a single value. For a single decimal,
`floor` makes an array of as many rows as it was given, and takes the first, of which there is none.

**Fix.** A decimal that is given to `floor` or `ceil` is first made an array, as [the items themselves are](case_in_a_list_is_taken_for_a_constant.md) (`query/src/numbers.rs`).

**Test.** The two statements under "The floor or the ceiling of a choice of decimals" in `tests/test_forms.sql`, which were seen to fail first. The seed now has DuckDB's answer.

**Cost.** None is known. The function hands on a column of decimals without copying it.

**Independent check.** 72 statements took the floor or the ceiling of decimals, in a select list, an `IN` list and a key. Some decimals were negative, null or at the end of their range. None had another answer than DuckDB's, or an internal error.
