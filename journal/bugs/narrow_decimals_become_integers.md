# A decimal of 32 or 64 bits was cast to an integer when it met one

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `narrow_decimals_become_integers.py` showed it. `17.50 > 17` was false, and `17.50 * 2` was 34.

**Cause.** DataFusion finds no decimal of the same width that holds a `BIGINT`, and falls back on the integer's type.

**Fix.** Such a decimal is given 128 bits wherever it is an operand, or meets another type in a union, a join or a
subquery (`query/src/coercion.rs`).

**Test.** `test_a_narrow_decimal_keeps_its_fraction_beside_an_integer` in `tests/test_decimals.py`.

**Cost.** What is computed from such a column has 128 bits. A column that is only selected keeps its type.

**Independent check.** Its script passes. Narrow decimals from a `CASE`, an aggregate, a subquery and each kind of set
kept their fractions.
