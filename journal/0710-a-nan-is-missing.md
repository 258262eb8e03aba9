# A NaN is missing everywhere

**The problem.** Statements followed PostgreSQL, where a NaN is above every number. So `mag > 20` kept stars with no magnitude, `max(mag)` was NaN, and a galaxy whose radius was NaN joined the whole sky: 1,976,899 pairs for 899.
The same rows gave other answers if they had come through pandas or FITS, which make a null of a NaN. `where` had an exception of its own for `<` and `>`, and none for `<>` or `NOT IN`.

| option | verdict |
|---|---|
| Make a null of each NaN when it is stored | Stored rows would keep theirs, columns would not come back bit for bit, and `0 / 0` would still pass a cut |
| Give statements the exception that `where` had | It leaves `=`, joins, aggregates and sorts, and each would be a later bug |
| **Make a null of a NaN wherever a float is looked at** | Chosen |

Every compared, joined, grouped or sorted float already went through one function, which gave it one NaN and one zero. That function now gives a null. Aggregates, `IS NULL` and casts to integers go through it too.
The function `nan_as_null` and the pass that put it into conditions are gone, and so is the reasoning about which radii `power(x, 0.5)` could make infinite.

**`IS NULL` was the doubtful case.** It is no comparison, and PostgreSQL and Polars say false. But `mag IS NOT NULL` is how people ask for the stars that have a magnitude, a VOTable cannot tell the two apart, and `NOT IN` needs the test to be right. `isnan` still tells them apart.

**How it is tested.** The rule is a law: a table with NaNs answers as DuckDB does for the same table with nulls. `tests/test_numbers.py` and the random statements now check that.

**What is left.** Inside a list or a struct that is compared whole, a NaN is still one value above all numbers, because a field there may not allow a null.
