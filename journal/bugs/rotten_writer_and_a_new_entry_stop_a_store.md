# A rotten record of writers, and then a new entry, stopped a store

**Found by** an independent tester of the operator's tools.

**How it showed.** One bit flipped in the ledger's table of writers. A process whose SQLite had that page cached stored another batch, and ended.
Every other process was then refused, and so was every later opening. No row was lost.

**Cause.** The segments know the ledger's last entry only by its position and its writer. The file now named another writer there, which is just how the ledger of a diverged copy looks.
A process mends the file only if it remembers every entry, and this one lacked the last.

**Fix.** A writer's name is 61 random bits, so a copy's writer differs from ours in nearly every byte. A name that has six of its eight bytes right is now taken for the same (`Mark::is_by`, in `crates/ledger/src/witness.rs`).
Two writers are that alike about once in 10¹² pairs. This needs no process to be open, and no new format.

We first thought that the segments would have to remember a hash of all the entries. That would have had to pass through checkpoints and mendings.
A second table of writers was the other choice. It could go stale by itself, and would then let a copy's ledger in.

**What is left.** Wider damage to that table is like damage to any other page: it is mended only by a process that has read every entry.

**Test.** `test_a_store_goes_on_though_its_writers_name_rots_before_its_next_entry`, in `tests/embedded/test_evidence.py`. The test of mending a writer's name now also spoils all eight bytes, since one no longer needs mending.

**Cost.** None.

**Independent check.** With one or two bytes of the last writer's name flipped in 36 closed stores, each opened, took batches and kept its place, and a diverged copy's ledger and back-up were still refused.
