# Long ids in ADQL's functions, and NaNs in filters

[The last change](0086-quotients-in-filters-and-adql.md) to this arithmetic left two wrong answers, and its own check named both.

## `ABS(source_id)` lost its last digits

ADQL gives its functions the type double, and a double holds integers only up to 2⁵³. Two things must both hold: `ABS(7) / 2` is 3.5, and `ABS(id) = id`.

- **Refuse a long argument.** That is never wrong, but commit 9d90355 answered such a query exactly.
- **Give a decimal.** The type would pass through subqueries by itself. But a quotient or a mean of decimals has four places, and a VOTable has no decimals. Not built.
- **Keep the integer, and cast it where a double would differ.** Chosen (`sql/src/adql/whole.rs`). That is in a quotient, and in arithmetic with a fraction.
  The integers that stand for doubles are followed through projections, groups, unions and subqueries.

I first meant to do this in a pass of its own, before types are settled. There a union or a `CASE` has the type of its first branch, so `FLOOR` of a double could have been
taken for `FLOOR` of an integer. It is therefore done inside the settling, one operation at a time.

The same kind of mistake was in `ROUND(id, -3)`, in a remainder above 2⁵³, in `MOD(id, POWER(2, 35))` and in a filter's `floor(id)`. All are now computed in 128 bits.
In plain SQL, `floor` and `ceil` of an integer are still doubles, as in PostgreSQL and DuckDB.

## 0 / 0 passed `flux / err > 5`

A NaN is above every number. So the mistake was not about integers: `0.0 / 0.0`, `sqrt(-1)` and `log10` of a negative flux passed such a cut too.

- **Make the quotient null.** Then `isnan(flux / err)` would silently find nothing.
- **Let no NaN exceed anything.** That changes `mag > 20` for stored NaNs, which the release documents, and which the skipping of blocks relies on.
- **Make the comparison unknown if its greater side is computed and is a NaN.** Chosen. The lesser side needs nothing, for a NaN already fails there.
