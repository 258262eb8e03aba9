# A CSV copy drops the unit of a motion

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** Motions in arcsec/yr were exported to CSV, recognised by their names, and taken for mas/yr.

**The cause.** The writer looked only at positions.

**The fix.** It also writes a comment for an error, a radius or a motion whose bare name would be read in another unit.

**Its test** is `test_any_chain_of_steps_gives_the_right_pairs_or_a_refusal_whose_remedy_does`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** pandas needs `comment="#"` for those files.
