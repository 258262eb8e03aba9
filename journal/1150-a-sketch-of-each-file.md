# A sketch of each file

## The problem

A file without a key must not be stored if its catalog has its rows. Two cases slipped past [the look](0690-a-look-holds-until-the-commit.md), and both for one reason: a few rows, chosen by their places in the file, stood for all.

- [A sorted file that had grown fivefold](bugs/grown_sorted_file_is_stored_twice.md) had only a fifth of its sample in the catalog, as a tile that overlaps its neighbour does.
- [Two racing files](bugs/racing_runs_store_the_middle_of_a_file_twice.md), of which one lay in the middle of the other, shared no first or last row.

## The rule

A table's **sketch** is the 1,024 least hashes of its rows. The sender has those hashes already, for it makes its key from them. Two tables choose alike among the rows that they share, whatever their order.

From level 2 on, the ledger keeps the latest 64 sketches whole, and 16 hashes of each of the latest 4,096.

- A commit is void if a third of it, or of a batch that its look could not see, seems to be in the other. Its sender then looks again.
- A sender is shown the 16 hashes of each recent batch, and is refused if its file has all but one of a batch's. That needs no right to read, and works however much the file has grown.
  We first asked for only half, which refused a file of four rows that had one corrected.

A batch that came with a key, or before level 2, has no sketch. So if the catalog has such batches, the sender looks for 256 more of its own rows.
If it finds any, it reads the batches that have them, and makes their sketches itself. That finds an earlier file that is over about a fiftieth of the new one.

| option | why not |
|---|---|
| Look for more of the file's rows, and refuse at fewer | A file that has grown tenfold cannot be told from a tile that overlaps by a tenth |
| Put the sketch among the look's own hashes | It needs no new rule, but the ledger would forget a rival after 128 files, and not after 40,000 |
| Void a commit that shares any hash | Tiles that overlap a little would be sent again for each neighbour |
| A filter of all the rows | It would be exact, but grows with the file, and every follower keeps it |

None of these was built.

## Limits and cost

A racing file of n rows inside one of N is missed with a chance of about e^(-1024 n / N), unless they share a first or a last row. That is one in 30,000 for a hundredth, but a third for a thousandth.
If over 64 other files are stored meanwhile, 16 takes the place of 1,024.

A commit without a key is up to 10 kB larger, and a checkpoint about a megabyte. The sender makes one more look-up in a small table for each row. Visits pay nothing.
