# A repeated sort key hid the next one

**Found by** an independent tester, in release 0.6.

**How it showed.** `first_value(x ORDER BY a, a, b)` ignored `b`. With `GROUP BY` or `DISTINCT ON`, the engine panicked.

**Cause.** DataFusion drops the repeat from an aggregate's order, but not from the columns that it compares.

**Fix.** Our last rule of planning removes the repeats, when needless casts and positions are gone.

**Test.** `test_a_repeated_sort_key_does_not_hide_the_next` in `tests/test_statements.py`, which fails on 0.6.

**Cost.** None.
