# Seconds under an unknown name were left out of a position

**Found by** the developer who mended [a wider bug](parts_under_other_names_are_misread.md).

**How it showed.** With the columns `RAh`, `RAm` and `s1`, 5h 30m 30s was stored as 82.5 degrees, and not 82.625.

**Cause.** The parts were known only by their names, and a position may have no seconds at all.

**Fix.** Their order counts too (`formats/src/positions/parts.rs`). A column that follows minutes which have no seconds makes the table an error if it stands among the parts,
unless its name or its unit shows it to be something else. After the last part it must be named or described as seconds. Refusing every number there was the other choice,
but many old catalogs give a declination in whole minutes and then a magnitude, and only a name tells those from seconds.

**Test.** `test_seconds_under_an_unknown_name_are_not_left_out`, in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**Cost.** A table that has another quantity, with no unit, between `RAm` and `DE-` must have that column moved.
