# Missing numbers and padded ones in text files

## The problem

One `---`, `...` or `INDEF` made a column of magnitudes text, and `g < r` then compared letters. A `nan` was a value above all others,
and turned long ids into doubles. `009`, `1200` and `950` were text, of which the greatest was `950`.

## Missing numbers

A placeholder now has no say in its column's type, and is null in any column that is not text. What a column's fields have been like is
[merged](../crates/formats/src/csv/values.rs) over all blocks and files, so it does not matter where the placeholders lie.

We first meant to make every column of nothing but placeholders null. But a batch whose flags all happen to be `---`, or whose only star is called `NA`,
would then lose real values. So such a column is null only if its words can mean nothing else, as `nan` and `INDEF` cannot.

The cost is that a NaN which Skyweave writes to CSV comes back as null, as it already did from FITS, VOTable and ECSV.

## Leading zeros

| option | what is wrong with it |
|---|---|
| always numbers | The id `007` and the flags `000` change, and `007` becomes the same as `7` |
| always text, as before | They are compared by letters |
| text, and SQL refuses to order it | It would refuse `ORDER BY id`, and the mark would have to follow the column through every expression and into catalogs |
| numbers where the values show it (chosen) | A type depends on the values, as every guess in CSV does |

Codes of one width stay text, and sort alike either way. A sign, a point, a unit, or values that have outgrown one width of padding show numbers.
Ids keep their zeros, whether they are found by their names or named by the caller.

What remains is text that still sorts by letters: mixed padding such as `007` beside `7`, `+12` beside `9`, two padded columns of different widths compared with each other,
and numbers beside a word that is no known placeholder, such as the limit `<20.5`.

## Speed

The survey no longer parses a plain decimal to learn that it is one, and the second pass looks for placeholders only when a field is not a number.
The machine was busy, so we counted instructions with cachegrind. The program ran both passes of the old and the new `records.rs` and `values.rs`, at `opt-level=3`, over 100,000 rows of six columns.
It leaves out the few comparisons that each row now costs in `blocks.rs` and `survey.rs`.

| rows | before | after |
|---|--:|--:|
| long ids, positions and magnitudes | 528 M | 473 M |
| the same, with two fields missing in every other row | 503 M | 497 M |
| integers and quoted text | 454 M | 451 M |
| exponents, with `nan` in every other row | 514 M | 518 M |

## Independent check

Some 60 spellings were put among numbers, and 26 mixtures of padding, signs and long ids were compared with 9d90355. A file of 1.4 million rows that starts with 900,000 placeholders, and a folder with one in
each file, were right. A spreadsheet's `#REF!`, `#NAME?` and `#NULL!` were not known, so in a first column of numbers the whole row was dropped as a comment. They are placeholders now, as are Windows' `-nan(ind)` and
`1.#QNAN`, and Fortran's exponent may be a small `d`. Words such as `n.d.` still make a column text.

Eight pairs of units were sent as a first and a second batch. None gave a wrong answer. A unit was then refused for a column that had none, even CDS's `---`, and the changelog did not say so. That rule has since been replaced: such a column takes the first unit that it is given. The new rule was not part of this check.
