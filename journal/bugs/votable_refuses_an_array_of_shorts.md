# A VOTable refused an array that held -32768

**Found by** an independent tester, in release 0.6.

**How it showed.** A raw cutout could not be written as a VOTable, so a whole answer of TAP failed.

**Cause.** An array's least value is set aside for null, before any row has been seen.

**Fix.** Arrays of 16 bits are written with 32, as those of bytes were widened already. Widening those of 32 bits too was tried, but users are promised that they come back in their own type.

**Test.** `test_a_votable_holds_an_array_with_the_least_integer_of_its_type` in `tests/files/test_written_files.py`, which fails on 0.6.

**Cost.** In binary, those arrays take twice the room. An array of 32 or 64 bits is still refused if it holds the least value of its type.
