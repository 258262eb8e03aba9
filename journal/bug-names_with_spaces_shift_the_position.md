# Names with spaces shifted the position

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** Under numbered comments, `NGC 253` was matched at an RA of 253.

**The cause.** Every spare field was taken for a further element of the last column.

**The fix.** That is done only for a row of numbers, which is all that SExtractor writes. Otherwise the spare field is an error.

**Its test** is `test_a_name_with_a_space_does_not_shift_numbered_columns` in [`test_every_byte.py`](../tests/files/test_every_byte.py).

**The cost.** None is known.
