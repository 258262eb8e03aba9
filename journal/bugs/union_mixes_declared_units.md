# A union mixes declared units

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** The brightest source of a union of fluxes in Jy and in mJy was one of 40 mJy, and not one of 2 Jy.

**The cause.** The units of the two sides were pooled, and were checked only by some of the expressions above them.

**The fix.** The union itself checks that its sides can meet, as `coalesce` does. An older test expected such a union to run with no unit, and now expects the refusal.

**Its test** is `test_a_union_does_not_mix_two_units`, in [`test_travelling_units.py`](../../tests/files/test_travelling_units.py).

**The cost.** A summary that puts a flux and a magnitude in one column needs `1 *` before one of them.
