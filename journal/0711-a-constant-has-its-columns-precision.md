# A constant has its column's precision, and no comparison rounds

**The problem.** `mag >= 17.3` dropped a 32-bit 17.3. Looking for others of its kind, we found that `id = 4295806720123456789.0` held for about 500 ids, that an `int32` was rounded to 24 bits beside a 32-bit float,
that `nullif(mag, 99.99)` never met its sentinel, and that `FLOAT`, a plain `NUMERIC` and a string beside a date each dropped digits or hours.

**The rules.** `compare_in_full`, in `crates/query`, prepares every comparison, list, `CASE`, subquery and join key, for statements and conditions alike.

- A constant with no cast is rounded to the float that it meets, unless it would become zero or infinite. Beside a long id or decimal it becomes a decimal with the digits that were written.
- An integer is never rounded to the float beside it.

| for a long id beside a double | verdict |
|---|---|
| Refuse ids of 2⁵³ or more | It breaks `source_id BETWEEN POWER(2, 35) * ...`, which Gaia's users write |
| Make decimals of both | Exact, and used for equality and joins. For `<` it would hide `separation_arcsec(...) < radius` from the planner of matches, if the radius is an integer |
| **Round the id up or down, whichever cannot change the result** | Chosen for `<` and its like. The float is left as it was written |

**Choices keep their types.** DuckDB makes `coalesce(mag, 99.9)` a 32-bit float. We keep the double, because later arithmetic would lose digits, and look through the choice only when it is compared with a constant. ADQL's `ABS`, which gives a double, is looked through in the same way.

**A wrong guess.** We rounded constants to 16 bits for a column of half floats. DataFusion's encoding of plans has no such constant, so the nodes refused it. It is now rounded to 16 bits and sent in 32.

**What is left.** A constant that a subquery has made into a column is a double. So is a column that a catalog has widened, and a stored position.
