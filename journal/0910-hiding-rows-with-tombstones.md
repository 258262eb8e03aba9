# Hiding rows with tombstones

## The problem

Segments never change, and only a whole batch could be taken back. Users must withdraw and correct single rows, and an object that moves supersedes its own row
with every detection, up to a million times a second. Earlier versions must stay as they were, and a catalog that does none of this must pay nothing.

## The options

| option | what goes wrong |
|---|---|
| Rewrite the segments that have the rows | Readers need no change, but 1,000 scattered ids rewrite the whole catalog. Objects could not move at all |
| A mask for each segment, in the ledger | Every gateway follows every bit. A mask goes by row numbers, so each merge races each withdrawal |
| The gateway removes rows from answers | The nearest row, a count and a stage of SQL are worked out on the nodes, and would be wrong |
| Marks among the rows of the same segments | Every column needs a null for them, and every count from the ledger is off |
| A column with the version until which a row is shown | Only a rewrite can fill it in, so marks are needed too. The latest version then reads all of an object's 2,300 dead states |
| **Tombstones, as the rows of a second catalog** | A read of a cell that has any must open them too |

Only the last was built. A tombstone has an id and a position, and hides the older rows with that id and that key. Being rows, tombstones are staged, logged, flushed, merged,
repaired and backed up by the code that there was, and lie in the cells and margins of their victims. They are in the order of keys, so to apply them is one pass
over two sorted lists, and ids are read only where keys meet. `query/answer/shown.rs` does that for every reader.

A rewrite puts the hidden rows apart, in a segment that later versions never open and that expiry deletes whole. It marks the rest as sifted up to a version,
so that the tombstones before it are no longer named, and the ledger lets those go.

## What had assumed that rows only come

- Counts from the ledger. Totals are now net of hidden rows, and a retraction or a lapse takes only what is left of its batches.
- The bound on a catalog's rows was its latest total, which an earlier version may now exceed.
- Estimates for splitting cells counted the segments of hidden rows, so a list that was often edited was cut ever finer.
- A group's id counts all the rows that were ever stored. Where there are tombstones, the batches' records say how many those were.
- A gateway keeps the largest radius of a column. It went on refusing visits after the row with a radius of over 10 degrees had been withdrawn.

[The next entry](0911-looking-up-rows-that-race.md) has how the rows are found, and what all this costs.
