# The floor of an integer was divided as an integer once it had been in a list

**Found by** an independent tester of the clients. It was a regression from keeping the digits of long ids in `floor`, `ceil` and `trunc`.

**How it showed.** `x / 2` was 1 and not 1.5, where `x` was `floor(3)` after `array_agg` and `unnest`. And `-floor(u)` of a `uint64` was refused.

**Cause.** Such a result stays an integer that stands for a double, and `adql/whole.rs` follows it through the plan. It did not follow lists, and an unsigned integer has no negative.

**Fix.** It follows a list and its `unnest`. A `uint64` that stands for a double becomes a whole decimal when it is negated, or is in a difference with another.

**Test.** `test_what_stands_for_a_double_does_so_after_it_has_been_in_a_list` and the test after it, in `tests/test_whole_values.py`. Both failed first.

**Cost.** None.

**Independent check.** `x / 2` after `array_agg` and `unnest` gives 1.5, plain lists still divide as integers, and negatives and differences of `floor(uint64)` have the right values.
