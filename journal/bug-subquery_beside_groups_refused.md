# Two rare uses of a subquery beside a GROUP BY are refused

**This is open.** Both came with [the fix of a wrong order](bug-order_takes_a_subquery_for_an_aggregate.md), which is kept because that was worse. There was no time left to build a fix for these.

**How it shows.** `subquery_beside_groups_refused` has one statement of each kind.

- A grouped query selects a subquery without `AS`, and the query around it uses that column by the name that it has inside the subquery. Give it an `AS`.
- A `GROUP BY ALL` has the very same subquery as a key twice, under two names. Select it once.

**Cause.** In the first, the column has the name under which it is planned, and only the answer takes that off. In the second, both places are listed as keys, and DataFusion refuses two keys of one name.

**What could fix it.** `exact/alike.rs` could give such a column its usual name with an `AS`. `places_of_keys`, in `exact/rephrase.rs`, could list only the first of equal keys.

**Its test** is [`subquery_beside_groups_refused.py`](../tests/known_issues/subquery_beside_groups_refused.py), which is expected to fail.
