# A restore gives a lost object's id to another star

**This is open.** **Found by** an independent tester of the operator's tools. The release has it too.

**How it shows.** A store founds objects after its last back-up, and is then restored. Its next objects get the same ids again. An id that someone has kept then finds another star's detections, with no error.

**Cause.** `associate` and `add_objects`, in `crates/ledger/src/objects.rs`, count on from the rows of the restored companion.

**What a fix needs.** Ids could [leap as versions do](../0570-a-restore-leaps.md), by adding the last leap's landing to that count. We have not built that.
It would give every later object an id of 15 digits, where the manual numbers them from 1, and the lost batches could no longer get their ids back by being sent again in order. Every check that compares objects with a replay would have to allow for it.

**Test.** [`restore_gives_an_objects_id_to_another_star.py`](../../tests/known_issues/restore_gives_an_objects_id_to_another_star.py), which is expected to fail.
