# One rare sort key beside a GROUP BY is refused

**This is open.** It is a refusal, and nothing is lost.

**Found by** a developer, while mending [a wider bug](bug-sort_beside_group_key_with_subquery.md).

**How it shows.** The statement is refused with the false reason that a column must be in the `GROUP BY`.

**Cause.** That fix works on the statement's text, where the places after a `*` are not yet known.

**What was tried.** Nothing more, for lack of time.

**Its test** is [`sort_key_beside_a_place_after_a_star.py`](../tests/known_issues/sort_key_beside_a_place_after_a_star.py), which is expected to fail.
