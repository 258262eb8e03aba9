# An embedded store deletes replaced files while it stays open

**The problem.** Since [0121](0121-reading-and-flushing-the-tail.md), an embedded store flushes and merges while it takes batches. It deleted nothing until it was next opened alone,
so a long-running writer kept a file for every batch that it had ever taken, besides each generation of merged files.

## How a process learns that it is alone

Every user holds two shared locks, and a process that gets both for itself when it opens the store deletes everything that is not committed.
`flock` drops a shared lock when an attempt to make it exclusive fails, so those two cannot be used to ask.

| option | why, or why not |
|---|---|
| try the two locks one at a time | not built. Across a network file system only one of them counts, and an opener in the gap would delete staged rows whose commit can still land |
| a lock file for each process, as 0121 proposed | not built. Dead processes leave files behind, and removing those races with a process that has made its file and not yet locked it |
| `F_OFD_GETLK`, which asks without letting go | not built. It needs unsafe code and is not portable |
| **a third shared lock, `lock.users`** | a gap in it misleads only another process that is asking at that moment, and askers take turns by a lock on the store's folder |

## Why a mistake costs no rows

The store does not sweep as it does on opening. It moves the ledger's fence, as a cluster's steward does, to the epoch that it saw before it asked, or to its own oldest lease.
A process that opens the store a moment later begins in that epoch, so nothing of its work is behind the fence. If the lock file has been deleted and another user is missed,
that user's commit is void or its query fails with `Unavailable`.

A call reads the ledger and takes its lease a little later. With a collection at every 32nd entry, a thread that was held up for a tenth of a second in between could have lost its files.
So collections are at least 10 s apart, and garbage goes at the second one after it was made. A collection looks at every file, so it also waits until there is a dead segment for every eight live ones.

The test sends 150 one-row batches at a time, a second apart on a paused clock. The folder ends with fewer than 80 files, and with over 150 while a second user or an unread query is there.

## What remains

Two processes that both kept the store open still deleted nothing. [That has since been fixed](bugs/shared_store_frees_nothing.md), and no process asks any more whether it is alone.
