# Seconds under an unknown name are left out of a position

**This is open.** It has not been fixed yet.

**Found by** the developer who mended [a wider bug](bug-parts_under_other_names_are_misread.md).

**How it shows.** With the columns `RAh`, `RAm` and `s1`, 5h 30m 30s is stored as 82.5 degrees, and not 82.625.

**Cause.** The parts are known only by their names, and a position may have no seconds at all.

**Test.** [`seconds_under_an_unknown_name_are_left_out.py`](../tests/known_issues/seconds_under_an_unknown_name_are_left_out.py), which is expected to fail.
