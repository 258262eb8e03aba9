# A float that a CASE gives was taken for a constant in a list

**Found by** the random statements, at seed 50022 of the richer world 7. Release 0.5 has it too.

**How it showed.** `v IN (v, 15.0)` held for no row, where `v` was `CAST(coalesce(n, id, 0) AS DOUBLE)`.

**Cause.** DataFusion takes an item of a list for a constant if it gives one value for no rows, as a `CASE` may. We guard such items with a function that gives an array, but that function had a shortcut which kept a single float single.

**Fix.** The shortcut is not taken for no rows.

**Test.** The statement with `v IN (v, 15e0)` in [`test_numbers.py`](../../tests/test_numbers.py).
