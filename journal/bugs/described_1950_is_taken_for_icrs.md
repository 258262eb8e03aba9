# Positions described as of 1950 were taken for ICRS

**This is fixed.**

**Found by** an independent tester of files.

**How it showed.** "Right Ascension 1950", `RA (B50)` and SExtractor's "Right ascension (B1950)" all passed, 0.7 degrees off.

**The cause.** The year counted only after three marks, and SExtractor's descriptions were thrown away.

**The fix.** It also counts after a word for the position, such as "ascension". An epoch of 2000 no longer outweighs an equinox that is spelt out. Numbered comments give their descriptions.

**Its test** is `test_a_position_that_is_described_as_of_1950_is_refused` in [`test_other_positions.py`](../../tests/files/test_other_positions.py).

**The cost.** None is known.

**Independent check.** The first fix took the year anywhere, and so refused "plates taken 1950-1958".
