# Visit cannot be reprocessed after an artefact is withdrawn

**Found by** an independent tester of this release's fixes.

**How it showed.** A visit with `new_id` cannot be replaced or upserted once one of its objects has been withdrawn.

**Cause.** A fix of this release made it. The id counts as in use because of the very row that the call takes away (`gateway/src/write/withdrawn_ids.rs`).

**Fix.** None has been released yet.

**Test.** `tests/known_issues/visit_cannot_be_reprocessed_after_an_artefact_is_withdrawn.py` is expected to fail.
