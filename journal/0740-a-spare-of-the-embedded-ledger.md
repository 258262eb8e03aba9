# A spare of the embedded ledger

## The problem

An embedded store's ledger was one SQLite file. If it lost a page, only a process that had read every entry could write it again, from its memory.
[A tester lost a store](bugs/server_that_is_behind_cannot_mend_its_ledger.md) that way in 1 of 12 runs, and a store that nobody had open was lost by any page that an opening reads.
Each earlier fix had narrowed the window and added a case: a remembered tail, writers carried over from the damaged file, a counter of spoilt appends that the gateway watched.

## The rule

**An entry is in two durable files before anybody hears of it, and either file is made again from the other.**

`ledger.spare` has the newest checkpoint, the entries since, and who wrote them, in checksummed records. All the mending is now inside the log: work that fails from damage examines the file, replaces it, and runs again.
The gateway no longer knows that a ledger can be mended.

## The options

| option | syncs of the ledger for a batch | why not |
|---|--:|---|
| As it was | 5 | It loses the store |
| A second SQLite file | 10, by the same count | Its writers' names and positions would have no checksum either |
| Append to the spare *before* SQLite commits | 6 | The spare could hold an entry that was then refused. Its rows are deleted, and a mending would bring it back |
| **Append after the commit** | **6** | Chosen. The spare is always a beginning of the ledger, and whoever finds it short copies the rest before acting on it |
| Drop SQLite, and keep two such files | 2 | It is the fastest, but it would replace the locking among processes, and the format that every release has written |

The first and the chosen rows were counted, by a preloaded library. With the two syncs of its pack, a batch went from 7 to 8. A reader syncs the spare once when it meets another process's entry, in case that one was killed first.

## The details that mattered

- **No new lock.** The spare is written under SQLite's write lock, in a transaction that writes nothing. A footer on each record says where the file ends, so no process keeps any state about it.
- **The witness still decides.** The segments remember the last entry. A spare is used only if it has that entry, so an old spare or a copy's mends nothing. The witness now hears of an entry only after the spare has it.
- **A sound ledger is never replaced.** An old or foreign ledger could be rolled forward from the spare too. But somebody put it there, and would wrongly believe that it was in use. It is refused as before, and moving it away is the remedy.
- **A spare that cannot be written fails no write.** Otherwise a store on a full disk could not drop a catalog to make room. `health` fails until it has been written.
- **If the ledger cannot be replaced, the spare answers reads,** through a database in memory. That takes the place of "keep this process running", and works in a process that starts later.
- **The spare is never written from a ledger that has not passed its checksums,** and the checkpoint is decoded first, for the position that it is filed under has none.

## What we guessed wrong

- We took a commit of SQLite for four syncs. It is five: three of its journal, one of its file and one of the folder.
- We meant an append to copy only its own entry, after its commit. But a rotten row number then showed only after the commit, and left the entry in doubt. An append now looks at the spare before it inserts, too.
- We thought that a ledger which is cut to nothing would fail every question. SQLite takes it for a new one, and "has this ledger had that entry?" got a plain no, so a back-up refused its own place. An old test found it. That question now checks the witness in the same call.

## What we left

The design review also proposed that opening to read should never write, which would remove the rules for mirrors that lack only tidying. We did not take it. Mirrors that earlier releases have tidied exist, and must still be refreshed,
so those rules would stay. And a reader must now write, to give an old store its spare.

## Tests that changed

Three tests asserted the old limit, that a process which is behind must fail, or that a misfiled checkpoint must be refused. They now assert the right answer with a spare, and the same refusal without a usable one.
One that ruins the ledger to get an error ruins both files. One looks for the new advice. One assumed that a mending always writes a checkpoint.

## A store that needs no sync

A match of two files makes a temporary store, which synced 24 times, and failed if the disk paused during one. Nobody reads that store after its process has ended, so it now has no spare, no witness and no sync.
