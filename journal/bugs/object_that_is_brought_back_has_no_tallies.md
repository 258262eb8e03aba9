# Object that is brought back has no tallies

**Found by** an independent tester of this release's fixes.

**How it showed.** A withdrawn object that is brought back by an upsert has no detections counted, and no first or last time.

**Cause.** Release 0.6 has it too. The upsert finds no earlier state to keep them from (`gateway/src/write/object_edits.rs`).

**Fix.** None has been released yet.

**Test.** `tests/known_issues/object_that_is_brought_back_has_no_tallies.py` is expected to fail.
