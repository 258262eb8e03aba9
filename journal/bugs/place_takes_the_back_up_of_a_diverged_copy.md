# A place took the back-up of a copy with another retention

**Found by** an independent tester.

**How it showed.** A store and its copy were given different retentions, and both were backed up to one place. The restore took the copy's, and deleted the rows.

**Cause.** Two back-ups were taken to be alike unless a list of chosen fields differed, and the list lacked all that release 0.6 had added.

**Fix.** They are alike only if all their contents are equal, but for the segments, the oldest version and the passing of time. Otherwise the store's log must have had the back-up's last entry. A store that has leapt over the back-up's version is refused too. The list of fields is gone.

**Test.** `test_a_place_refuses_a_copy_that_differs_in_anything` in `tests/embedded/test_copies_that_go_on.py`.

**Cost.** One more question to the gateway for each check of a place. An older copy that goes on is now refused even if the store had only expired versions since the copy was made.
