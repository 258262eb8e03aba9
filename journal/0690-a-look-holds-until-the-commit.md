# A look for a file's rows holds until its commit

## The problem

A sender of files without a key [looks for their rows](0571-reruns-without-a-key.md), and then sends them. It cannot see a batch that is still on its way.
Two runs with the very same key were stored once, but [a grown folder](bugs/overlapping_runs_store_a_folder_twice.md) or [a call with `replaces`](bugs/one_file_at_once_with_and_without_replaces.md) has another key.

## The rule

Runs that overlap in time end as they would one after the other. The commit carries the version of its look, and the hashes of three rows of each file, or of each block of a large one.
Those are the first, the last, and the one with the least hash. The ledger keeps them for the latest such batches, and voids a commit that shares one with a batch that came after its look.
The sender then looks again, and either refuses the files or sends them again. So the look is still the only judge of what is a repeat, and a shared row costs only [more sendings](bugs/files_with_one_common_row_starve_each_other.md).

The hashes leave out nulls and types, because a folder that has grown may have more columns or wider types.

| option | why not |
|---|---|
| Void the commit if the catalog has gained any batch | Senders of different files would send their rows again and again |
| The same, but only if the ids and the footprints overlap | The nightly files of a fixed list of stars all do |
| The gateway searches the newer batches, and proposes again | It spares the second sending, but of 500 such files only one would pass in each round |
| Look again just before the table ends | A large batch is sorted and staged for minutes after that |
| Refuse at once if a hash is shared | Tiles that overlap a little would be refused by chance |

None of these was built.

## Limits and cost

The ledger keeps 131,072 hashes, which is about a megabyte of a checkpoint. A rival is forgotten if some 40,000 further files without a key are stored while a batch is on its way.
It is missed if the two share none of those three rows, as when one file lies wholly in the middle of another.
A batch that has a key needs no hashes, since it would have been stored after the other as well. Visits pay nothing.

A client that is written for the purpose, and may ingest but not read, can learn whether a row with just the values that it guesses is one of those three. An earlier batch's key already tells it as much of a whole batch.

The entry has a new kind of wrapper, and the checkpoint a new last field. Stores from before this change open as they are.
