# A condition's names are bound first, and its terms guard each other

## Names

A term used to be compiled on each side in turn, and belonged wherever that worked. Three separate checks caught some of the wrong guesses, and testers kept finding others.
Now `query/terms.rs` lists the meanings of each name, and two meanings are an error. The one exception is documented: a term that has only columns' own names filters each side that has them all.

For `sep_arcsec` beside an earlier match's column, we could have let the pair's separation win. But a stored receipt would then have changed its rows without a word.
So it is refused, and `pair.sep_arcsec` exists so that the refusal has a remedy.

## Guards

| option | verdict |
|---|---|
| Try each term only on the rows that earlier terms passed | It copies rows for every term of every filter. And it is not enough: SQL's planner reorders terms, and a later term may skip the block of a bad row, so failures would still depend on storage |
| Find each row that fails, by halving | It is exact, but a column that is half -999 would cost an error for every row |
| **Try all the rows, and only after a failure try the undecided ones, in whichever order works** | Chosen. It costs nothing where nothing fails |

Two terms that each fail on a row that only the other rules out still fail.
