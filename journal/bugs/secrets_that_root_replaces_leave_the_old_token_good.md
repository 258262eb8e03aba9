# Secrets that root replaced left the old token good

**Found by** an independent tester.

**How it showed.** After `rotate` and `retire` with sudo, the server could not read the new files. It kept the old secrets, and could not start again.

**Cause.** Each file was replaced by one of the caller's, with mode 600.

**Fix.** A new file gets the owner, group and permissions of the one that it replaces, or else the owner of its folder.
My first version failed if that could not be done. A tester of the fix showed that an owner who is not in the files' group could then rotate no more. Such a user's files are now their own, with mode 600, as they always were.

**Test.** `test_new_secrets_can_be_read_by_whoever_could_read_the_old`, in `tests/web/test_rights_in_use.py`, fails on release 0.6.

**Cost.** None.
