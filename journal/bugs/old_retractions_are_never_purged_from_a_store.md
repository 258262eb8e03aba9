# An embedded store could keep the rows of an old retraction for good

**Found by** an independent tester of [the fix for expired retractions](expired_retraction_is_in_new_back_ups.md).

**How it showed.** A batch that had been merged with others was retracted, and then 2,100 batches elsewhere. All of that expired. However often the store was opened, every new back-up had the first batch's rows.

**Cause.** An opening took up only the last 1,024 retractions, and ended with the first round that rewrote nothing.

**Fix.** It looks on until it has taken up all of them (`next_due` in `cluster/src/steward/purging.rs`). It then notes how far it has come, in `segments/purged-through`, or every opening would read the record of every batch that was ever retracted.

**Test.** `test_a_store_does_so_behind_more_retractions_than_one_round_takes_up`, in `tests/backup/test_expired_retractions.py`.

**Cost.** One small file. The first opening after an expiry reads the records of all its retractions.
