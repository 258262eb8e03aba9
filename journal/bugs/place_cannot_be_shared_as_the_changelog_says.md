# The recipe for sharing a place worked only before its first back-up

**Found by** an independent tester of the operator's tools.

**How it showed.** The changelog said to give the place's folder to a group, and to let that write to it. After a back-up had been taken, the group's other users still could not restore it or any later one.

**Cause.** [A back-up's files are closed to others](back_up_opens_private_tables_to_local_users.md), and later back-ups use them again. The recipe changed only the folder.

**Fix.** The recipe, in the changelog and in `docs/operating/backup.md`, changes all that is in the folder. We did not have a back-up open the files that it finds, for their owner may have closed them on purpose.

**Test.** The tester's script, with two users, passes with the new recipe. No test runs it.

**Cost.** None.
