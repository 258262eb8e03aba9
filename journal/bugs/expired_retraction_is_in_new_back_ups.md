# Retracted rows outlived their expiry

**Found by** an independent tester of the manual's warnings.

**How it showed.** A batch was retracted and its versions were expired. Its rows stayed on the disks, and in every new back-up.

**Cause.** Rows that shared a segment with other batches went only at its next merge, which might never come.

**Fix.** The steward [rewrites the segments near such a batch](../0552-which-segments-are-rid-of-a-retraction.md), margins included. An embedded store does so when it is next opened alone.

**Test.** The tests of `tests/backup/test_expired_retractions.py` failed before the fix.

**Cost.** Each expiry of a retraction rewrites the segments near its batch that span its version. A new steward, and an embedded store as it opens, read the records of expired retractions. Neither was timed.

**Independent check.** A cluster under faults purged all of 69 expired retractions, and its answers were right. An embedded store never purges one that has over 1,024 later retractions behind it which leave nothing to rewrite.
