# A back-up could be read by every user of its machine

**Found by** an independent tester of the manual's caveats.

**How it showed.** With the usual umask, the rows of private tables were in files that anyone could read.

**Cause.** Its folders and files had the default modes.

**Fix.** Its files have mode 0600. Its folder of segments has 0700, and so has the place if the back-up makes it.

**Test.** `test_a_back_up_is_closed_to_the_machines_other_users`, in `tests/backup/test_files.py`.

**Cost.** Another user can no longer copy or restore a back-up without being given it.

**Independent check.** A tester of this fix found [roots_back_up_locks_the_owner_out_of_the_place](roots_back_up_locks_the_owner_out_of_the_place.md). Another found that [the recipe for sharing a place](place_cannot_be_shared_as_the_changelog_says.md) came too late.
