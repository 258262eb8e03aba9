# Locks that outlast a copy of the ledger's file

**The problem.** [A program that copied its own store](bugs/copying_the_folder_while_ingesting_ruins_the_ledger.md) lost SQLite's locks in the middle of a commit.

**The options.** Only the last was built. The others were ruled out by reading SQLite's source and our tests.

| option | why not, or why |
|---|---|
| `flock` on the ledger's file, around each transaction | NFS turns that into a record lock, which would wait for SQLite's own |
| `flock` on the store's folder | A job that is run as `flock DIR skyweave ...` would wait for itself |
| `flock` on a new file | A writer that waits for another program would keep all readers out. The file could be deleted, and an earlier release would ignore it |
| Locks of an open file description, on SQLite's own descriptor | Forked children share that description. A parent that was killed in a commit would leave the store locked for as long as its pool of workers lived |
| The same locks, on a descriptor that is open only while it holds one | They exclude POSIX locks, so earlier releases and the `sqlite3` shell still see them. No fork happens during a transaction, so no child inherits one |

**The choice.** The last, through SQLite's own hook for system calls (`ledger/src/embedded/locks.rs`). The hook passes on all calls for files that are not ledgers.
