# A restore gives a lost object's id to another star

**Found by** an independent tester of the operator's tools. The release has it too.

**How it shows.** A store founds objects after its last back-up, and is then restored. Its next objects get the same ids again. An id that someone has kept then finds another star's detections, with no error.

**Cause.** `associate` and `add_objects`, in `crates/ledger/src/objects.rs`, count on from the rows of the restored companion.

**What a fix needs.** Ids could [leap as versions do](../0570-a-restore-leaps.md), by adding the last leap's landing to that count. We have not built that.
It would give every later object an id of 15 digits, where the manual numbers them from 1, and the lost batches could no longer get their ids back by being sent again in order. Every check that compares objects with a replay would have to allow for it.

**Fix.** [We built it later](../0743-object-ids-leap.md), and accepted those costs.

**Test.** `test_no_id_names_two_stars_however_often_a_back_up_is_restored`, in `tests/test_objects.py`.
