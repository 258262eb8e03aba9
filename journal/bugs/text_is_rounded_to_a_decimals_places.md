# Text that was compared with a decimal was rounded to the decimal's places

**Found by** an independent check of another fix.

**How it showed.** For magnitudes of two places, `mag > '17.355'` missed 17.36, and `mag = '17.354'` found 17.35. DuckDB does the same,
so a comparison with it could not show this. It has no script.

**Cause.** DataFusion casts the text to the other value's type.

**Fix.** A constant becomes a decimal with its own digits, and other text one with 38 places (`types_to_compare_in` in
`query/src/coercion.rs`). That holds for comparisons, lists, ranges, subqueries, the keys of joins and sets, and `coalesce` and its like.

**Test.** `test_text_beside_a_decimal_is_not_rounded_to_its_places` in `tests/test_decimals.py`, which was seen to fail first.

**Cost.** `coalesce(mag, '17.355')` has three places, where it had two. With a column of text it has 38, and is slower.

**Independent check.** About 50 forms were tried, with signs, spaces, 38 places, columns of text, subqueries, `USING` and `EXCEPT`. Text with an exponent is refused, and so is a
constant that needs over 38 digits together with the other value. Text in a `VALUES` beside a decimal was still rounded. That is mended, and the last statement of
"A column of text keeps its time of day" in `tests/test_forms.sql` was seen to fail first. In a `CASE` or a `UNION` the decimal becomes text, and keeps its digits. The same fault was
[found for dates](date_against_text_or_a_number.md).
