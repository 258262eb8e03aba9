# A small batch's matches outlived their call

**Found by** an independent tester of sharing.

**How it showed.** A batch of 900 rows asked for 100 costly tables, and timed out. Three cores worked on for 90 s, at the priority of visits.

**Cause.** A group looked for senders who had gone only before its match began.

**Fix.** A group's match that has run for a second is dropped once half of its tables have lost all their senders. Any sender who is left is then matched alone. Waiting for the last sender would have let one patient neighbour keep the costly tables going.
Matches that take over five seconds are also listed among the queries, and can be cancelled. Listing every batch would have put a lock on the path of each visit.

**Test.** `test_a_small_batchs_matches_end_with_its_call` in `tests/sharing/test_stopping_batches.py` failed before the fix.

**Cost.** Each group's match, and each receipt with matches, has one more timer. What nodes match before a direct visit's commit is not listed.

**Independent check.** An independent tester sent three such batches at once with a timeout of 3 s, beside another user's patient visit to the same catalog. That visit got its 24 pairs after 4 s, and the nodes were idle within the next few. They were also idle soon after the matches of batches of 900 and 5,000 rows had been cancelled.
