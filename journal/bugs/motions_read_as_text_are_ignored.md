# Motions that were read as text were ignored

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** One `n.d.` in `pmdec`, or `+200` beside `12`, stopped all of a table's stars from moving.

**The cause.** A column with a usual name was passed over unless it held numbers.

**The fix.** In a text file such a column holds amounts, so signs and zeros do not make it text. If it has words, a match that moves its rows is refused, for a stored catalog too. A match that moves nothing is answered as before.

**Its test** is `test_motions_with_words_among_them_are_not_ignored` in [`test_each_file.py`](../../tests/files/test_each_file.py).

**The cost.** None is known.

**Independent check.** A tester gave motions as strings in memory, as a dictionary, as decimals, with as_text, with padded zeros and after an empty first batch. The star was either moved rightly or the call was refused.
