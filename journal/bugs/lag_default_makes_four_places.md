# A huge default of lag cut its column's quotients to four places

**Found by** an independent tester of the clients, who tried to break [an earlier fix](lag_rounds_unsigned_ids.md).

**How it showed.** For a `BIGINT`, `n / lag(n, 1, 1e30)` gave 0.0000 for 2 and 300,000. Before that fix it gave a double.

**Cause.** To keep every digit of an id, that fix widened the column to a decimal of up to 38 digits. A quotient of whole decimals has four places.

**Fix.** Only a decimal of 20 digits is tried, which holds every id, signed or not. A default beyond that gives doubles again (`wider_types`, in `sql/src/exact/defaults.rs`), and [the reference](../../docs/reference/sql.md) now says so.

**Test.** `test_a_default_far_beyond_any_id_gives_doubles`, in `tests/test_defaults.py`, was seen to fail first.

**Cost.** `lag(id, 1, 1e30)` rounds a long id, as `lag(id, 1, 1.5)` does.

**Independent check.** With defaults of `1e20` and `-1e30`, `id / lag(id, ...)` had all the places of a double again. With `1e19` the answer was as before the fix.
