# An integer quotient in an angle escaped its refusal by way of a name

**How it showed.** `quotient_in_an_angle_not_refused.py` showed it. `dist < radius / 3600` gave an empty answer if
`dist` or the quotient was computed in a subquery.

**Cause.** The check looked at one expression at a time.

**Fix.** It now carries two facts with each column, through subqueries, groups, windows and unions: whether it is a
distance, and whether it comes from such a quotient (`sql/src/guard/quotients.rs`).

**Test.** The refusals that use `_NEAR` in `tests/test_forms.py`.

**Cost.** A quotient of integers that is meant is now refused in those places too. Cast its operands to `DOUBLE`, and
write `floor`.
