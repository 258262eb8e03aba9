# `2^35` was 33

**Found by** an independent tester of the manual's warnings.

**How it showed.** `source_id / (2^35)`, the usual way to a Gaia star's cell, divided by 33.

**Cause.** `^` is exclusive or in DataFusion, and a power in PostgreSQL and DuckDB. It was refused only for floats.

**Fix.** It is always refused, with the way to write each meaning. Making it a power would have silently changed the statements that followed the manual. The check for floats is gone.

**Test.** The refusal of `id / (2 ^ 35)`, in `tests/test_forms.py`. It fails on 5727d02d.

**Cost.** A statement that means exclusive or must be rewritten.

**Independent check.** Integers, floats and brackets were tried on each side of it, in SQL and in a search's condition. All were refused.
