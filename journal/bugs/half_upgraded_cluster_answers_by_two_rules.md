# Half upgraded cluster answers by two rules

**Found by** an independent tester of this release's fixes.

**How it showed.** While a cluster has nodes of both releases, a condition such as `mag != 'NaN'` passes only the rows on the new ones.

**Cause.** A fix of this release made it. Each node compiles the text of a condition by its own rules, with no level.

**Fix.** None has been released yet.

**Test.** `tests/known_issues/half_upgraded_cluster_answers_by_two_rules.py` is expected to fail.
