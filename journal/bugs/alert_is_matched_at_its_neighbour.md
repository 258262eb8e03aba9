# An alert was matched at its neighbour

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** A broker's `gaia_ra` and `gaia_dec` won over the alert's `candidate`.

**The cause.** A survey's own names were tried first.

**The fix.** An alert's detection comes first. Beside any other structure that has a position, such a pair leaves a doubt, and the caller must name one.

**Its test** is `test_an_alert_is_at_its_detection_whatever_a_broker_has_added` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** None is known.

**Independent check.** A tester found that the detection wins over another structure and over target_ra, while a usual name such as RAJ2000 wins over it, as the manual says. With candidate wrapped in one more structure, the alert was still matched at gaia_ra and gaia_dec. That has [its own entry](near_names_are_still_misread.md).
