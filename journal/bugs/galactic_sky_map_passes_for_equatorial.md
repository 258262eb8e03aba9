# A galactic sky map passes for equatorial

**This is fixed.** It gave wrong answers.

**Found by** an independent tester.

**How it showed.** A map that said so in its primary header, or in a comment, held the wrong alerts.

**The cause.** Only the `COORDSYS` of the table's own header was read.

**The fix.** That keyword is inherited from the primary header. Without it, a map's or a MOC's other keywords and remarks are judged as a table's are.

**Its test** is `test_a_map_is_refused_wherever_it_gives_another_frame`, in [`test_region_sets.py`](../../tests/test_region_sets.py).

**The cost.** None was seen.
