# A result with a very large row cannot be saved once it has been read

**This is open.** **Found by** an independent tester of the fixes to answers.

**How it shows.** A statement's result that has a row of over 8 MiB cannot be saved once you have read it. Save it first.

**Cause.** A result that [keeps its rows](0600-a-result-reads-the-same-twice.md) is saved by uploading them, and `can_be_sent`, in `client/src/answer.rs`, does not heed an upload's limit on a row. This is a regression from that fix.

**Test.** [`result_with_a_large_row_cannot_be_saved_once_read.py`](../tests/known_issues/result_with_a_large_row_cannot_be_saved_once_read.py), which is expected to fail.
