# Where a decimal met a float, the float was forced into a decimal of 15 places

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `decimals_against_doubles.py` showed it. `mag = 17.35` missed 40 of 100 stored magnitudes, and a flux
of 1.5e-17 became 0 in a `coalesce` or a `UNION`.

**Cause.** That is DataFusion's rule for the two types. Casting the other way was not enough, because Arrow rounds twice
when it casts a decimal of over 15 digits to a double.

**Fix.** One function, `types_to_meet_in` in `query/src/coercion.rs`, makes both doubles. It is used for comparisons,
lists, `CASE`, functions, subqueries, the keys of joins, unions and `VALUES`. Every cast of a decimal to a double now
gives the nearest one. `power` and `log` take decimals as doubles.

**Test.** `test_each_stored_decimal_is_found_by_its_digits` and `test_a_decimal_and_a_float_meet_as_doubles` in
`tests/test_decimals.py`.

**Cost.** Such results are now doubles, where they were decimals. A decimal of over 15 digits is converted by way of
text, which is slower. The plans that go to the nodes name a new function, so gateways and nodes must be of one version.

**Independent check.** Its script passes. About 50 statements with decimals in arithmetic, functions, joins, sets and
windows were compared with DuckDB. They showed [a median that lost its half](quotients_of_decimals_lose_digits.md).
A string beside a decimal was rounded to the column's places, which is [now mended](text_is_rounded_to_a_decimals_places.md).
