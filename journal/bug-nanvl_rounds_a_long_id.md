# `nanvl` rounds a long id

**This is open.** It has not been fixed yet.

**Found by** a developer or a tester (the record does not say which).

**How it shows.** `nanvl(id, 0)` turns 5853498713190525697 into 5853498713190525952.

**Cause.** DataFusion has `nanvl` only for floats, and casts an integer to a double. `query/src/coercion.rs` does not prevent that.

**Test.** [`nanvl_rounds_a_long_id.py`](../tests/known_issues/nanvl_rounds_a_long_id.py), which is expected to fail.
