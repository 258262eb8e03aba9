# Copy from before the upgrade reuses versions and ids

**Found by** an independent tester of this release's fixes.

**How it showed.** A copy of an embedded store from before `upgrade finish` that is put back gives lost versions and object ids to other rows.

**Cause.** Release 0.6 has it too. A copy leaps by a new kind of entry, which a ledger at level 1 cannot have.

**Fix.** None has been released yet.

**Test.** `tests/known_issues/copy_from_before_the_upgrade_reuses_versions_and_ids.py` is expected to fail.
