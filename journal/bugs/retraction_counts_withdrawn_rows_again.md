# A retraction counted withdrawn rows again

**Found by** an independent tester.

**How it showed.** A follower that added arrivals and took away withdrawals and retractions ended with -1 rows.

**Cause.** A retraction's event had the size that its batch had come with.

**Fix.** It now has the rows that were left to take. The ledger knew that of a batch that was retracted by name. It forgot it when a retention took the batch, and from level 2 on it keeps it.

**Test.** `test_a_retraction_counts_only_the_rows_that_it_takes` failed on release 0.6. The simulation's followers now demand this count.

**Cost.** The ledger keeps a few bytes for each aged batch that had lost rows. A batch that a retention took at level 1 is still reported with its whole size.
