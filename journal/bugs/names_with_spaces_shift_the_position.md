# Names with spaces shifted the position

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** Under numbered comments, `NGC 253` was matched at an RA of 253.

**The cause.** Every spare field was taken for a further element of the last column.

**The fix.** That is done only for a row of numbers, which is all that SExtractor writes. Otherwise the spare field is an error.

**Its test** is `test_a_name_with_a_space_does_not_shift_numbered_columns` in [`test_every_byte.py`](../../tests/files/test_every_byte.py).

**The cost.** None is known.

**Independent check.** A tester found that names with spaces are refused in a later row, with tabs and as 47 Tuc, and are read rightly in quotes. A name made of two numbers, such as +20 307, still shifted the position to an RA of 307. That has [its own entry](near_names_are_still_misread.md).
