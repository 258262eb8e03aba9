# Mirror answers a time that it does not have

**Found by** an independent tester of this release's fixes.

**How it showed.** A mirror answers a time after its last refresh with its last version, and gives other rows for that time after the next refresh.

**Cause.** [The decision on copies](../1122-a-copy-knows-that-it-is-one.md) chose this, for a mirror cannot know what it lacks.

**Fix.** None has been released yet.

**Test.** `tests/known_issues/mirror_answers_a_time_that_it_does_not_have.py` is expected to fail.
