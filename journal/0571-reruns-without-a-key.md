# Files without a key are refused if they repeat the catalog's rows

## The problem

A file that had grown [was stored again whole](bugs/grown_file_is_stored_twice.md). So was a grown folder, [if its sender may not read](bugs/sender_that_cannot_read_loses_words.md), and [a table in memory](bugs/table_in_memory_is_stored_twice.md).

## The rule

Files that come without a key or `replaces` are refused if the sender can show that the catalog has some of their rows. There are two kinds of evidence.

- **Keys.** A key that is made from rows is their count and the sum of their hashes. While the sender adds up its own, it notes the sum at each file, and wherever an earlier batch would end. One run of its rows, or all but one run, that has an earlier batch's key is that batch. This reads nothing more, and needs no right to read. It covers the catalog's last thousand batches.
- **Rows.** A sender that may read looks for the first three rows of each file. This also finds rows that came under another key, and files that were edited further on.

| option | why not |
|---|---|
| The gateway looks for the rows on any writer's behalf | A token that may not read could then ask whether a star is in a private list |
| A sender that may not read must give a key | It breaks every such job that works today |
| The ledger keeps a hash of each file | A new format of records and key files, which knows nothing of earlier batches |
| One equal row is enough | Tiles that overlap a little would be refused by chance |

So a sender that may not read still stores a file twice if rows were put in its middle, or a folder if files were added in several places. To tell it more would be to let it read.

## Tables in memory

These stay as they are: each call without a key is a new batch.

- The manual of 5727d02d promises just that. Files were changed in spite of it, because the command already refused them.
- A search of that release's sources found 17 tests and test scenes that seem to send one table twice without a key, mostly to fill a catalog or to make a version. One, `test_without_a_key_each_batch_is_new`, pins the promise. No example in the manual does so. A list of positions that is observed again has the same rows too.
- A batch that must be new cannot go straight to the nodes, asks the ledger twice more, and is compared with every earlier record. Each visit without a key would pay that, and `submit` would hash it before returning. We did not time this.
- Remembering the tables of one process would be free of that. But it would break the same programs, and miss a notebook whose kernel was restarted.
