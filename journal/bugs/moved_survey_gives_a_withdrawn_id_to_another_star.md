# Moved survey gives a withdrawn id to another star

**Found by** an independent tester of this release's fixes.

**How it showed.** After a survey's detections and objects have been copied to another store, the id of an object that was withdrawn before can go to another star.

**Cause.** Release 0.6 has it too. `gateway/src/write/withdrawn_ids.rs` knows only of this store's own withdrawals.

**Fix.** None has been released yet.

**Test.** `tests/known_issues/moved_survey_gives_a_withdrawn_id_to_another_star.py` is expected to fail.
