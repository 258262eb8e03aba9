# A CDS table dropped what was outside its columns

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** A row that was one place to the left lost a digit and a sign. So did one with `π` in it, and lines that end in CR alone gave one row.

**The cause.** Only the described places of a line were looked at, and they were counted in characters.

**The fix.** The rest of each line may hold only spaces and separators, such as the `|` of Hipparcos. That holds beyond the last bar of IPAC too. A line that is not ASCII is read by bytes or by characters, whichever leaves nothing over, and is refused if both do and they differ. Each line is decoded by itself, so one byte of Latin-1 no longer shifts its neighbours.

**Its test** is `test_nothing_outside_the_columns_is_dropped` in [`test_fixed_widths.py`](../../tests/files/test_fixed_widths.py).

**The cost.** A table that has a column which its ReadMe leaves out is refused.

**Independent check.** A tester tried rows shifted right, a sign in a gap, a tab, joined lines, a form feed, a byte order mark, CRLF and a typographic minus. Each file was either read rightly or refused.
