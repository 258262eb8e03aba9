# A column that was a dict was stored by its keys

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `dict_of_dicts_stores_the_keys.py`: `frame.to_dict()` stored stars at (0, 0), (1, 1) and (2, 2).

**Cause.** pyarrow iterates over whatever it is given.

**Fix.** A dict or a set is refused as a column. A dict of dicts may just as well be a dict of rows, and a set has no
order.

**Test.** `test_a_column_that_is_a_dict_or_a_set_is_refused` in `tests/files/test_ways_in.py`.

**Cost.** None. `frame.to_dict("list")` works as before.

**Independent check.** Its script passes. The other forms of `to_dict` that were tried (`series`, `index` and `split`),
`to_records`, Polars' `to_dict`, a range and a dict's values gave the right rows or a refusal.
