# A CSV was refused if a column of floats happened to be whole or empty

**Found by** the independent search of commit 5aa71dc.

**How it showed.** "column 'mag' is Int64, but the catalog's is Float64". It has no script.

**Cause.** CSV declares no types, and each file's are guessed from its own values.

**Fix.** A column of 64-bit integers may join a column of doubles if every value is held exactly, and one of text or
booleans if all its values are null.

**Test.** `test_a_csv_whose_column_happens_to_be_whole_or_empty_joins_its_catalog` in `tests/files/test_meanings.py`.

**Cost.** A catalog's first batch still fixes its types, so one that began with whole numbers refuses fractions.

**Independent check.** Whole and empty columns joined doubles, text and booleans. 9007199254740993 for a double, 12 for
a text and 1 for a boolean were refused, and the same rows sent again as doubles were a repeat. A column that holds only
`NA` is text, and is still refused for a column of doubles.
