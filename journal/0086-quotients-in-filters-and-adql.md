# Quotients in filters, and the types of ADQL's functions

## A filter's quotient

`--left-where 'flux / err > 5'` dropped a star at 29 / 5 if no value of either column in the CSV had a decimal point, and kept it otherwise. A filter was compiled with SQL's arithmetic,
but the author of a filter has declared no types, and often does not know which were guessed.

- **Refuse a quotient of integers.** Nothing changes silently. But the most ordinary cut would work for one file and fail for the next, and a filter has no `CAST`.
- **Divide as Python does.** Chosen. Where both operands are whole, both become doubles (`query/src/fractions.rs`). I guessed that `power`, `log` and `atan2` needed the same, but 21 calls and operators that a filter may use all gave the same values for integers and doubles.

The danger is in the filters that relied on the whole part, and the best known is Gaia's `source_id / 34359738368 = 1234`. As a double that quotient is almost never whole, so the filter would silently
find nothing. Even with `floor` round it, a double does not hold such an id. So dividing an integer of 2⁵³ or more is an error, which gives the exact form with `%`. For small integers an old filter
does change its meaning, and the changelog says how to keep it.

The first version mended only searches and matches. A search for other users of `where` found `plot_density`, which pastes its filter into a statement. Holding that filter to the small grammar of conditions would
have taken away the sky's functions, so the statement is sent as `Language::Filter`, and gets the same rewriting.

A division by zero in a filter now gives an infinity, as it did for floats. One test used `30 / id` as a condition that fails on a row of another version. It now uses `30 % id`, which still fails there.

## ADQL's functions

ADQL 2.1 gives every mathematical function the type double, and DataFusion's keep the type of their argument. So `ABS(id) / 2` dropped its fraction, and `SQRT` of a 32-bit column had 32 bits.

Casting the result would mend the first but not the second, so the arguments are cast (`sql/src/adql/doubles.rs`). That is done after the step that makes casts show in names, so a column with no `AS` keeps its name.
`MOD` is the exception. `MOD(source_id, 10)` is how people take a sample, and a cast of the id would round away the very digits that it asks for, so there the remainder is cast.
That cast does show in the name, because `MOD(id, 4)` and `id % 4` now differ in type, and DataFusion would take one for the other if they had one name. `COORD1` and `COORD2` are cast likewise.

## Independent check

Thirty filters were run on the same values as integers and as doubles. None gave different rows. `%` by zero and a product that overflows are errors for integers only.
Note that 0 / 0 is now a NaN for integers too, and a NaN is above every number, so such a row passes `flux / err > 5`, as it always did for floats.

About 50 expressions of ADQL were sent through TAP to this build and to 9d90355. `MOD(ABS(id), 10)` had been exact for a long id, and had become 0, because `ABS` rounded the id first.
The `ABS` is now taken of the remainder, which is the same number. `ABS(id) = ...` and `ROUND(id)` still round such an id, as the standard's doubles must, and the changelog now says so.
`MOD(id, POWER(2, 35))` rounds it too, as it did before.
