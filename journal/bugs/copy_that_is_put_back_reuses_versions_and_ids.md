# A copy that was put back used lost versions and ids again

**Found by** an independent tester.

**How it showed.** A store's folder was replaced by an older copy. The next visit got the version and the object id of a lost one, and a follower skipped it.

**Cause.** Only a restore leapt.

**Fix.** A store [knows that it is a copy](../1122-a-copy-knows-that-it-is-one.md), and at level 2 it appends an `Entry::Leap` before its first change.

**Test.** `test_a_copy_that_is_put_back_uses_no_lost_version_or_id_or_time` in `tests/embedded/test_copies_that_go_on.py`.

**Cost.** A store that is moved to another file system leaps too.

**Tests that changed.** Some tests need two copies to reach the same version by different steps, as snapshots of a file system still can. They now make such a copy with `tests/embedded/snapshots.py`, and assert what they did before.
