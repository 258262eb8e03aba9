# `parallax ^ 2` dropped the fraction and flipped a bit

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `mag ^ 2` gave 17 for 19.5, without a word, and `10 ^ (mag / 2.5)` gave 13. In PostgreSQL and DuckDB these are powers. It has no script.

**Cause.** Here `^` is exclusive or, as sql.md says. But DataFusion casts a float to an integer for it.

**Fix.** `^` is refused for a float, or a decimal with places, and the message names `power` (`query/src/coercion.rs`).

**Test.** The refusals "write power(x, 2)" in `tests/test_forms.py`, which were seen to fail first.

**Cost.** Flags that are stored as floats must be cast before `^`. For two integers it is still exclusive or.

**Independent check.** `^` of an integer and of a null still works. The rest was only read.
