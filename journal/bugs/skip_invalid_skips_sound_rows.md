# `skip_invalid` skipped sound rows

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** One word among the declinations made it skip every row that has a typographic minus.

**The cause.** A column of text was converted by Arrow's cast, and not by the reader of CSV.

**The fix.** Positions and their parts go through the reader's one function for numbers.

**Its test** is `test_each_half_of_a_position_is_read_as_it_was_meant` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** None is known.

**Independent check.** A tester put eight spellings of a declination beside a bad row, and compared each with the same file without that row. Only spellings that are also refused alone were skipped, and a sexagesimal row with a typographic minus was kept.
