# An upsert of an object wiped its tallies

**Found by** an independent tester.

**How it showed.** An upsert of a position and a flux set an object's three detections to 0, and its times to null. To send the tallies back lost whatever other senders had added meanwhile.

**Cause.** An upsert was a seed that hid the old row, and a seed without tallies gets 0 and nulls.

**Fix.** Each tally that the table lacks is taken from the object that is replaced. Every attempt stages its rows after its own look at the objects, as a merge does. The ledger already refuses an attempt whose objects have changed, so no detection is lost to a race. The fingerprint is still that of what was sent.

**Test.** `test_an_upsert_keeps_the_tallies_that_it_does_not_bring` and `test_no_detection_is_lost_to_upserts_that_race_with_visits` failed on release 0.6. The simulation's model had the old rule, and now has this one.

**Cost.** An upsert that loses a race stages its rows again, and not only its tombstones.
