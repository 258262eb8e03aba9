# A copy with other units answered a held match

**Found by** an independent tester of earlier fixes. It was a hole in [an earlier fix](result_changes_on_an_older_copy.md), and the release has it too.

**How it showed.** A copy of a store was served in its place. Its batch had the same numbers, with errors or motions in another unit, and a held result changed with no error.

**Cause.** `hash_heading` in `crates/ledger/src/digest.rs` left out units, so the two histories looked the same.

**Fix.** The digest has every note of every column. To take only the units of errors and motions would have left a flux in mJy to pass for one in Jy.

**Test.** `test_a_held_result_is_not_answered_by_a_twin`, in `tests/backup/test_twins.py`.

**Cost.** In a store whose columns have notes, a result or a cursor that is kept across the upgrade is refused once. Clients are upgraded with their servers, so few are.
The digests that a store of `5aa71dc` keeps in `segments/old-digests` have a new suffix, and are noted again at its next opening.

**Independent check.** A held search was refused by a served twin with another unit, no unit, or the unit on another column, and was answered by an identical twin and by its own store after later batches with other notes.
