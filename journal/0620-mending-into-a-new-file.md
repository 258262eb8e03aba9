# A damaged ledger is mended into a new file

**The problem.** A store mended its ledger by writing a checkpoint into the damaged SQLite file. That was tested with flipped bits in values, and it works for those.
When a whole page was lost, it either [failed and took the process's last sound pages with it](bugs/failed_mending_stops_the_rescuing_back_up.md),
or [passed and left the dead page in the way of every later checkpoint](bugs/mended_ledger_never_folds_again.md).

**The options.** Only the last was built.

| Option | Verdict |
|---|---|
| Do not mend. Refuse writes and ask for a back-up | It does no harm, but a store that nobody watches is lost when its process ends |
| Drop and make again the damaged table, or `VACUUM` | Both walk the damaged pages |
| Write a new file from memory, and rename it over the old | Chosen. Its success does not depend on which page is lost |

**How it works.** The new file takes the old one's place just as [a parted ledger](0580-parting-at-each-write.md) does, so other processes follow it.
It has one checkpoint, an empty entry that holds the last position, and what can still be read of the tables of writers and hashes.
Each process remembers the few writers that the witness may ask for, and those correct what was read. The new file must satisfy the witness before it is renamed.
The old file is kept in `ledger.damaged`. Nothing appends to, or folds, a file that it knows to be damaged.

**How a process knows that it has every entry.** With the file locked, it reads the last position. If that page is lost, it asks the witness, which is told of each entry before that is acknowledged.
The same rule lets queries and back-ups go on from memory, so they no longer depend on what SQLite happens to have cached.

**What it costs.**

- Mending needs room for one more checkpoint, and other processes wait while it is written.
- A process that is neither the owner's nor root's mends only if it wrote the last batch. A mere visitor must not take the file from its owner.
- If a page of `writers` is lost, so is the history from there on. A back-up place that can know its store only by that history then refuses it, and a new place is needed.
- The witness misses an entry whose writer is killed between the commit and the note. If the log's last page is also lost before the mending process has read that entry, the entry is lost. Its writer never acknowledged it.
