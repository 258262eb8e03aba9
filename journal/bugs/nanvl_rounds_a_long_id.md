# `nanvl` and its like rounded a long id

**Found by** a developer or a tester (the record does not say which).

**How it showed.** `nanvl(id, 0)` turned 5853498713190525697 into 5853498713190525952. We then gave such ids to the other functions of numbers.
`id % 1e3` gave 952. `coalesce(id, -1.0)`, `nullif`, `greatest`, `least`, a `CASE` and a `UNION` rounded them too, and beside a 32-bit float they changed even 16,777,217.

**Cause.** Where an integer meets a float, DataFusion casts it to that float's type.

**Fix.** `nanvl` of a 64-bit integer is that integer, as its `floor` is, and `%` is as exact as `MOD` already was. For the rest there is one rule, in `query/src/choices.rs`: a value that is only chosen
is never changed. Beside a float an integer becomes a double, and one of 2⁵³ or more is an error. A constant such as `-999` still takes the float's type.

**What was not chosen.** A decimal would hold both an id and `-1.0`, but not a NaN, and `coalesce(n, 0.0)` would change its type for everyone.
Arithmetic and comparisons with a float, `power`, `avg` and `median` still work in doubles. They compute a new number, which is right to 16 digits.

**Test.** `test_nanvl_and_a_remainder_keep_every_digit_of_a_long_id` and `test_an_integer_that_is_chosen_among_floats_is_never_changed`, in `tests/test_whole_values.py`. Both fail without the fix.

**Cost.** A statement that rounded such values is now refused, with a remedy. A choice between a column of integers and a 32-bit float gives a double.

**Independent check.** `abs(nanvl(n, 0)) / 2` lost its fraction, and so did `round(floor(n)) / 2`. `abs` and `round` now pass on that their argument stands for a double.
