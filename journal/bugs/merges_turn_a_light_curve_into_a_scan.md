# Merges turn a light curve into a scan

**Found by** an independent tester.

**How it showed.** While a catalog has some hundred thousand merged objects, every light curve reads the `object_id` of all its rows.

**Cause.** All the merges are gone through again for each segment, so a segment that is smaller than their list is scanned (`query/src/numbered.rs`).

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/merges_turn_a_light_curve_into_a_scan.py` is expected to fail.
