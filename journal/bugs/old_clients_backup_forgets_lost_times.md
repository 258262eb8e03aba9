# Old clients backup forgets lost times

**Found by** an independent tester of this release's fixes.

**How it showed.** A back-up that the command of release 0.6 takes after `upgrade finish` forgets which times a restore has lost.

**Cause.** The old command drops the fields of level 2 as it writes the manifest, and the gateway does not refuse it.

**Fix.** None has been released yet.

**Test.** `tests/known_issues/old_clients_backup_forgets_lost_times.py` is expected to fail.
