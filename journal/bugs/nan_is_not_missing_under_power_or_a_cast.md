# A NaN was not missing under `power` or a cast to text

**Found by** a tester of release 0.6, who left it as a lead.

**How it showed.** `power(x, 0) > 0` and `CAST(x AS TEXT) IS NOT NULL` held for a NaN, and not for a null.

**Cause.** A NaN became a null only where it was compared, sorted or cast to an integer.

**Fix.** It also becomes one on its way into `power`, `iszero`, a cast to text and a `TRY_CAST`.

**Test.** The conditions with `power` and `TEXT` in `tests/test_same_numbers.py`.

**Cost.** `power` makes one more pass over its arguments.
