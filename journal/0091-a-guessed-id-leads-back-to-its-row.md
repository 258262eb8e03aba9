# A guessed id must lead back to its row

## The problem

A match needs no ids, yet it took any column with a usual name for them. A `HIP` that most stars lack, or an `id` written `1.0`, made the file an error.
A `source` that named the survey gave every pair the `left_id` SDSS, with no way back to the row.

## What was weighed

- **Drop the weak names** (`source`, `hip`, `name`). This needs no look at the values, but it loses good ids such as VizieR's `Source`, and `objID` can repeat too.
- **Decide on the gateway.** It sees the rows only after the answer's schema has been promised, and the type of `left_id` depends on the choice.
- **Read the column on the client first.** This was chosen. It costs one more pass over one column, only if the ids were not named. The table has by then been
  narrowed and made repeatable, so a stream works too. If the guess fails, the query is prepared again with row numbers.

A failed guess goes straight to row numbers and not to the next usual name. That is one pass at most, and the other candidates have been narrowed away.

A column called just `id` may repeat, because that is the documented default and ids have never had to be unique. It is passed over only for a wrong type.
At first a null made it give way too. An existing test showed that a null `id` is promised to be refused by its row, and keeping that spares the commonest case the extra pass.

Repeats are found by sorting 64-bit hashes, at 4,096 and 65,536 and so on, so that a constant column is given up at once. Beyond 8 Mi hashes (64 MiB) only a shrinking
range of hashes is kept. Equal values are kept or dropped together, so a column with many repeats is still caught, but a single repeat in a huge table may not be.

A stored catalog cannot have row numbers, and light curves repeat their `objectId` on purpose. So only a first batch is judged, only if the guessed name does not end in `id`,
and it is refused with the remedy. That check looks within each chunk, which is enough for the name of a survey or a field.

## Tests

`tests/files/test_guessed_ids.py`.

## Independent check

A tester who wrote none of this matched 19 tables from pandas and dicts: ids that were repeated, empty, blank, null, NaN, fractional, boolean, bytes, categorical or beyond 2^63,
a `row_number` of the table's own, a shuffled index, a filter, and the table on the right. Every id led back to its row. Numbers count from the top of the table, before any filter, and ignore pandas' index.
