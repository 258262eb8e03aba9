# An object's name is taken for an equinox

**This is fixed.** It was a needless refusal.

**Found by** an independent tester.

**How it showed.** A comment that named PSR B1855+09, or cited a paper of 1975, had a table refused as FK4.

**The cause.** The RA in such a name looked like an equinox, and so did any old year in a line about positions.

**The fix.** A year is no equinox if a declination is joined to it, or if it follows an author's name.

**Its test** is `test_other_words_and_what_a_table_declares_leave_no_doubt`, in [`test_remarks.py`](../../tests/files/test_remarks.py).

**The cost.** A bare year after a capitalised word, as in "Mean Place (1950)", is taken for a citation.
