# The floor of a coalesce of decimals, in the list of an IN, is refused as having broken the engine

**This is open.** It is a refusal, and no answer is wrong. 5aa71dc has it too.

**How it shows.** One statement of [a long random run](richer-random-statements.md) failed with "the statement broke the SQL engine". It was seed 30131084 of world 3013.
`floor_in_a_list_breaks_the_engine` is a shorter form of it. Only that statement fails, and the process goes on.

**Cause.** DataFusion tries each item of a list on no rows, to see whether it is a constant. The `coalesce` then gives a single value. For a single decimal,
`floor` makes an array of as many rows as it was given, and takes the first, of which there is none.

**What is left to try.** Make the argument of such a `floor` an array, as [the items themselves are](bug-case_in_a_list_is_taken_for_a_constant.md). It was found too late to build and test that.

**Until then.** Write the comparisons out with `OR`.

**Its test** is [`floor_in_a_list_breaks_the_engine.py`](../tests/known_issues/floor_in_a_list_breaks_the_engine.py), which is expected to fail.
