# Visits matched by radius arcmin fail in an upgrade

**Found by** an independent tester of this release's fixes.

**How it showed.** While a cluster has nodes of both releases, a visit whose radius is a column such as `radius_arcmin` waits out its timeout and ends in doubt.

**Cause.** A fix of this release made it. The gateway states the unit in a form that a node of release 0.6 cannot use (`query/src/radii.rs`).

**Fix.** None has been released yet.

**Test.** `tests/known_issues/visits_matched_by_radius_arcmin_fail_in_an_upgrade.py` is expected to fail.
