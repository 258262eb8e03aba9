# Doubles that had 32 bits

**The problem.** [A constant has its column's precision](0711-a-constant-has-its-columns-precision.md), but a column of doubles can hold 32-bit values. That happens when [a catalog takes both sizes](bugs/widened_column_drops_the_star_at_the_cut.md), and when [a statement names a choice](bugs/named_choice_loses_its_columns_precision.md) such as `coalesce(mag, 99.0)`.

**The rule.** Such a column has the mark `narrow_floats`, which travels as its unit does. There `mag >= 17.3` also holds for exactly the double that a 32-bit 17.3 becomes, and `mag < 17.3` does not. Every other value is compared as it is, and so is [a constant that 32 bits cannot spell](bugs/one_narrow_batch_blurs_cuts_on_real_doubles.md).

| option | why not |
|---|---|
| Widen by way of the digits, so that 17.3 stays 17.3 | Stored values would change, and replicas of two releases would disagree on a merge |
| Round the column to 32 bits for the comparison | The real doubles beside them would lose their digits |
| Move the limit to whichever form is lower | A real time of 60000.121 would pass `mjd >= 60000.123` |
| Make `coalesce(mag, 99.0)` a 32-bit float | Later arithmetic would lose digits, and it does nothing for catalogs |
| Treat every column of doubles so | It would differ from NumPy and DuckDB where no 32-bit float was ever seen |

**What is left.** A column that release 0.6 widened has no mark until it takes another 32-bit batch. Floats of 16 bits are not marked.
