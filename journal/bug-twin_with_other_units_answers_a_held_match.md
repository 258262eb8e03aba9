# A copy with other units answers a held match

**This is open.** **Found by** an independent tester of earlier fixes. It is a hole in [an earlier fix](bug-result_changes_on_an_older_copy.md), and the release has it too.

**How it shows.** If a copy of a store is served in its place, and its batch had the same numbers with errors or motions in another unit, a result that you hold changes with no error.

**Cause.** `hash_heading` in `crates/ledger/src/digest.rs` leaves out units, so the two histories look the same.

**Test.** [`twin_with_other_units_answers_a_held_match.py`](../tests/known_issues/twin_with_other_units_answers_a_held_match.py), which is expected to fail.
