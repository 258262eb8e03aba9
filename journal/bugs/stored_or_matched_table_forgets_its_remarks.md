# A stored or matched table forgets its remarks

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** A file said that its errors were in mas. Its catalog's export, and the answer of a match with it, were then read as arcseconds.

**The cause.** The mark `may_be_in` was taken off every column that was stored or uploaded, though only the position had been judged.

**The fix.** The mark is stored with any column that could be an error, a radius or a motion, and with a second position. A later batch adds its own.

**Its test** is `test_any_chain_of_steps_gives_the_right_pairs_or_a_refusal_whose_remedy_does`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** The first batch that brings a new doubt changes its catalog's columns once, as a new unit does.
