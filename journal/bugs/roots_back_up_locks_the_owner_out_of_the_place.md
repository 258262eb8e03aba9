# One back-up by root locked a place's owner out of it

**Found by** an independent tester of the fixes to the embedded store.

**How it showed.** The owner's later back-ups and restores there failed with `Permission denied`.

**Cause.** [Our own fix](back_up_opens_private_tables_to_local_users.md) made each file the caller's alone.

**Fix.** Files are given to the owner of the place. If its group may write there, they are open to that group too, so operators can still share a place.

**Test.** `test_a_back_up_belongs_to_those_who_own_its_place`, in `tests/backup/test_files.py`.

**Cost.** None.
