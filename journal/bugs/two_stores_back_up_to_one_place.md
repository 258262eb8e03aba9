# Two stores could make their first back-ups in one place, and then neither could be restored

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `two_stores_back_up_to_one_place`, a second store is backed up while the first one's back-up is under way.
Both succeeded, and every later restore or back-up there was refused.

**Cause.** Only a manifest said whose a place was, and it is written last.

**Fix.** The first back-up begins by making the file `owner`, which only one can do. Whose the place is gets checked again before the
manifest is written, for a copy of the store has the same name and may have gone its own way.

**Test.** `test_a_place_is_taken_from_the_moment_that_its_first_back_up_begins` in `tests/backup/test_files.py`.

**Cost.** A first back-up that fails still keeps its place from other stores. Each back-up reads the newest manifest twice.

**Independent check.** The script passes, and the tests fail on commit 5aa71dc. Two back-ups of each of two stores were started at once into a new folder, 40 times. Each time both of one store succeeded, both of the other were refused, and the place was restored.

A later check found that [a copy of a store could still get in](a_copy_backs_up_beside_a_store_that_forgot.md), which is fixed.
