# A constant that was cast to DECIMAL gained or lost digits

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `jd = CAST(2460000.13582 AS DECIMAL(38, 18))` missed its row, and `CAST(1.005 AS DECIMAL(5, 2))` was
1.00. It has no script.

**Cause.** The constant was a double before it was cast.

**Fix.** Its digits are cast as text, with any sign or brackets (`sql/src/exact/rephrase.rs`).

**Test.** `test_quotients_means_and_constants_keep_their_digits` in `tests/test_decimals.py`.

**Cost.** A constant of some eighty digits is refused in such a cast.

**Independent check.** `TRY_CAST`, `::`, `NUMERIC` and brackets gave DuckDB's digits. But `CAST(-(1.005) AS DECIMAL(5, 2))` was still
-1.00. That is mended, and is a further case of the test.
