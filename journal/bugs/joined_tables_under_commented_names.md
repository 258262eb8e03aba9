# Joined tables under commented names were read as one

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** The second table's magnitudes became RAs.

**The cause.** A second header was looked for only among lines without `#`.

**The fix.** A comment among the rows that names or numbers the columns in another way is refused. The same header again is harmless, and is still passed over.

**Its test** is `test_a_second_table_under_other_commented_names_is_refused` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** None is known.

**Independent check.** `# RA and Dec from SIMBAD` was taken for a header. Most of a comment's words must now be the table's own names.
