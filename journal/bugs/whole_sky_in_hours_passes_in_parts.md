# A whole sky in hours passed in parts

**This is fixed.**

**Found by** a review of the manual's warnings.

**How it showed.** Rows that were refused as a first batch were taken for degrees as a later one, as parts of a load and in SQL.

**The cause.** Only a first batch and a matched table had their range judged, because the others may be any slice of the sky.

**The fix.** All are judged alike, on the direct route too. A table for SQL is marked by the client, and only the sky functions refuse it, so `15 * ra` still works.

**Its test** is `test_an_append_a_part_and_a_table_in_sql_are_judged_by_their_ranges_too` in [`test_positions.py`](../../tests/files/test_positions.py).

**The cost.** A real strip from RA 0 to 24 degrees, over 40 tall and with no unit, now needs `unit="deg"`. The test used to expect it to pass, but it has the very values of a sky in hours. A visit within 24 degrees of RA 0 has its positions looked at once more.

**Independent check.** The mark comes back in a statement's answer, and refused a column that was converted under the same notes. Now only statements heed it, and there such a column still needs `1 * ra`.
