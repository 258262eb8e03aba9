# The version at which a batch came of age changed after an expiry

**Found by** an independent tester.

**How it showed.** Three batches were retracted for their age at versions 3, 6 and 9. After `expire`, all were said to have gone at 9.

**Cause.** The ledger joins the expired records of a retention, so that they do not pile up, and kept only the last version of each run.

**Fix.** From level 2 on, it still joins their counts, but keeps each one's last batch and version in a packed map. Receipts, listings and followers read that.

**Test.** `test_the_version_at_which_a_batch_came_of_age_stays_once_it_has_expired` failed on release 0.6. A test of the ledger raises the level in mid-life. The simulation's check of `retracted_at` is exact again.

**Cost.** About five bytes for each version in which a retention retracts. A cluster makes at most one in ten seconds, so a catalog that is fed day and night adds some 15 MB a year to each gateway, and more to a checkpoint before it is compressed. This is an estimate. What was joined at level 1 stays joined.

**The other way** was to give no version once it had expired. That costs nothing, but takes back an answer, and a follower's change must have a version.
