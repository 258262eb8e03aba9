# A table that a scanner made keeps a computed column's old unit

**This is open.** It has not been fixed yet.

**Found by** the developer who mended [the same bug in scanners](bug-scanner_gives_a_computed_column_the_old_unit.md).

**How it shows.** A scanner turns `flux` from Jy into mJy. Its `to_table()` is stored as 1000 Jy.

**Cause.** pyarrow keeps the notes of the file, and such a table no longer knows which file that was. So its values cannot be compared with anything.

**Test.** [`table_from_a_scanner_keeps_the_old_unit.py`](../tests/known_issues/table_from_a_scanner_keeps_the_old_unit.py), which is expected to fail.
