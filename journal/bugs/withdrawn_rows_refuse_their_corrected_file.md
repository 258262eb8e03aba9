# Withdrawn rows refuse their corrected file

**Found by** an independent tester of this release's fixes.

**How it showed.** A file without a key was stored, and all its rows were withdrawn. A corrected edition was then a `Conflict`, which said that the empty catalog already had some of its rows.

**Cause.** A fix of this release made it. `client/src/once.rs` believes a batch's sketch although its rows are gone.

**Fix.** None has been released yet.

**Test.** `tests/known_issues/withdrawn_rows_refuse_their_corrected_file.py` is expected to fail.
