# A stated unit is ignored beside the parts of a position

**This is open.** It has not been fixed yet.

**Found by** the developer who mended [a wider bug](bug-stated_hours_are_ignored.md).

**How it shows.** With `unit="deg"`, an `RAh` of 5 and an `RAm` of 30 are stored as 82.5 degrees, and nothing tells of the contradiction.

**Cause.** The parts are converted by their names, and the stated unit is not compared with those.

**Test.** [`stated_unit_is_ignored_beside_parts.py`](../tests/known_issues/stated_unit_is_ignored_beside_parts.py), which is expected to fail.
