# A column of astropy's that was called `08` or `09` was refused, or lost its unit

**Found by** two independent testers of the clients.

**How it showed.** An ECSV with such a column was refused. In astropy's Parquet, the column lost its unit without a word, and was refused if it was masked.

**Cause.** astropy writes YAML 1.1, in which `08` is no number, so it writes the name without quotes. Our parser reads YAML 1.2, which made 8 of it, and we printed that number to get the name back. The same was true of `-08` and `0o17`, and of a unit or a description.

**Fix.** Every whole number in a header is kept as the text that was written (`load`, in `crates/formats/src/ecsv/header.rs`). Nothing that we read from a header is a whole number, and fractions were kept as text already. Listing the spellings on which the two versions differ was the other choice, and would have been one more list to get wrong.

**Test.** `test_a_column_whose_name_looks_like_a_number_keeps_it`, in `tests/files/test_ways_in.py`, was seen to fail without the fix.

**Independent check.** Thirty-two names that YAML might take for numbers, booleans or nulls were written by astropy to ECSV, Parquet and FITS, with a unit and with both kinds of mask. Each came back whole.
