# A DISTINCT with a star could not be sorted by its count

No answer was wrong. **Found by** an independent checker of earlier fixes.

**How it showed.** `SELECT DISTINCT *, count(*) AS n ... GROUP BY 1 ORDER BY count(*)` was told that the count must be selected, though it was.

**Cause.** DataFusion plans `count(*)` as `count(1)` under an alias. With a second alias round that, its check of a `DISTINCT` no longer finds the count.
Without a `*` we had hidden this, by sorting by the count's place in the list.

**Fix.** In such a query, `count(*) AS n` and the counts in the keys are written as `count(1)`. Our first fix sorted by the alias, and left `ORDER BY -count(*)` and `COUNT(*)` refused.

**Test.** The statements with `DISTINCT *, count(*)` in [`test_forms.sql`](../../tests/test_forms.sql).
