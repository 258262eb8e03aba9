# Copying a store's folder from the program that wrote to it ruined the ledger

**Found by** an independent tester of the embedded store.

**How it showed.** One thread sent batches, another ran `shutil.copytree`, and a second process listed the catalogs. Within seconds the ledger lost a committed entry, and the store refused to open.

**Cause.** Only SQLite's POSIX record locks kept two processes' transactions apart. A process loses all such locks when any of its threads closes any descriptor of the file.
The reader could then take the live journal for a dead one, and roll it back.

**Fix.** SQLite's locking calls on a ledger are passed on as locks of an open file description, which nothing else in the process can release. [The decision](../0510-locks-that-outlast-a-copy.md) has the alternatives.

**Test.** `test_a_commit_keeps_its_lock_though_another_thread_reads_the_ledgers_file`, in `tests/embedded/test_copies.py`.

**Cost.** Each transaction of an embedded store opens and closes one more descriptor. It takes a small module of unsafe code.

**What remains.** The fix is for Linux, the only system on which Skyweave has been run.

**Independent check.** A tester ran two writing processes while a thread kept opening and closing the ledger and lock files, and all 3,047 acknowledged batches were there. Killing a writer that had forked 60 children left no lock behind in six tries.
