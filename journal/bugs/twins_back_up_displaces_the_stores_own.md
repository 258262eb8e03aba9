# A copy with other positions shared its store's place, and was restored instead of it

**Found by** an independent tester of the operator's tools.

**How it showed.** A store and its copy took one table under one key, with other columns as the position. Both were backed up to one place, and a restore gave the copy.

**Cause.** Histories were compared only by their batches, retractions and drops. If those agreed, the mark of the last entry was not asked for.

**Fix.** They count as the same only if their names, columns, roles, owners, grants and quotas agree too. Otherwise the mark decides, so a store that has only changed a grant is still accepted.

**Test.** `test_a_place_refuses_a_twin`, in `tests/backup/test_twins.py`.

**Cost.** None.
