# An integer quotient in an angle escaped its refusal by way of a name

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `quotient_in_an_angle_not_refused.py` showed it. `dist < radius / 3600` gave an empty answer if
`dist` or the quotient was computed in a subquery.

**Cause.** The check looked at one expression at a time.

**Fix.** It now carries two facts with each column, through subqueries, groups, windows and unions: whether it is a
distance, and whether it comes from such a quotient (`sql/src/guard/quotients.rs`).

**Test.** The refusals that use `_NEAR` in `tests/test_forms.py`.

**Cost.** A quotient of integers that is meant is now refused in those places too. Cast its operands to `DOUBLE`, and
write `floor`.

**Independent check.** Its script passes. `round(dist, 5) < n / 3600` still escaped, and `CASE id / 10 WHEN ...` was
wrongly refused, though its quotient only chooses a result. Both are mended, with cases in `tests/test_forms.py` and
`tests/test_forms.sql` that were seen to fail. A distance that has passed through other functions, such as `sqrt`, is no
longer known to be one.
