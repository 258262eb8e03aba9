# `trunc`, `floor` and `ceil` rounded long ids in SQL

**Found by** an independent tester of SQL.

**How it showed.** `trunc(id)` gave a double. The report said that `floor` kept the id, but `floor` and `ceil` lost it too.

**Cause.** DataFusion has these functions only for floats and decimals. Only ADQL and filters had exact ones.

**Fix.** SQL uses ADQL's rule (`sql/src/adql/whole.rs`): the result stays an integer, and becomes a double in a quotient. A plain integer would have silently changed `floor(n) / 2`.

**Test.** `test_rounding_keeps_a_long_id_and_the_fraction_of_a_later_quotient`, in `tests/test_whole_values.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** A tester read the change and tried other cases of its kind, and found nothing.
A later tester found [a regression with lists and negation](unnested_floor_drops_the_fraction.md), which is mended.
