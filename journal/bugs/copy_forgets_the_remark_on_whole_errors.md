# A copy forgets the remark on whole errors

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** Errors of a whole number of mas lost their doubt in FITS, VOTable and ECSV.

**The cause.** The doubt was described only for columns of floats.

**The fix.** It is described for any number, except an integer that is named as an id or a flag.

**Its test** is `test_any_chain_of_steps_gives_the_right_pairs_or_a_refusal_whose_remedy_does`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** More columns of such a copy have a description.
