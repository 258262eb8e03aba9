# A column that a join shares can be the second table's in a HAVING, or be called ambiguous

**This is open, and can give a wrong answer.**

**Found by** an independent tester of the fixes.

**How it shows.** After `a JOIN b USING (n)`, a bare `n` is [the first table's](../docs/sql.md). But if `b.n` is selected and `a.n` is not, it is the second table's in a `GROUP BY`, a `HAVING` or a `QUALIFY`.
The two are equal, so that shows only if their types differ. With integers in `a` and doubles in `b`, `HAVING max(n) / 2 = 1` divides doubles, and loses a row.
Also, `-n` is refused as ambiguous if the join is in brackets, or in an `ORDER BY` beside `n AS n`.

**Cause.** `SELECT b.n ... GROUP BY n` is allowed, and works only if that `n` is taken for `b.n` (`shared_in_full`, in `sql/src/exact/spelling.rs`).

**What was tried.** [The fix for other refusals of `-n`](bug-negated_shared_column_refused.md) kept that choice. Casting the name to the first table's type is left to try. It needs the types, which that step does not have, and there was no time.

**What to do meanwhile.** Write `a.n`.

**Its test** is [`shared_column_in_rare_places.py`](../tests/known_issues/shared_column_in_rare_places.py), which is expected to fail.
