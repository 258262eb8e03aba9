# A store parts from its snapshots at each write

**The problem.** SQLite writes in place, so a hard link to the ledger gets every later entry. Parting when the store is opened had needed three further guards, and [still left two holes](bugs/batch_spoils_a_hard_linked_snapshot.md).

| option | verdict |
|---|---|
| refuse writes while the ledger is linked | No. A nightly `cp -al` would stop a served store |
| cut the snapshot's ledger back when it is opened | No. It may have been folded since, and that would delete entries on a guess |
| part only if this process is the only user | No. Snapshots share the lock files too, so their readers count as users |
| **copy the ledger before any write to it, and have other processes follow** | Chosen. The three guards are gone |

Following needs two things, both in `ledger/src/embedded/database.rs`.

- A process must tell the copy from a ledger that `rsync` has put there, which it still refuses. So the copy has its own inode's number in SQLite's `application_id`.
- SQLite finds a journal by its path. A process that was waiting for the old file's lock would take the new file's journal for a dead one, and roll it back into the snapshot. So each use holds a shared lock on one far byte of the file, and parting holds it alone. A `flock` would clash with SQLite's own locks over NFS.
