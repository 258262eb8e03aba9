# Following the ledger cheaply

## The problem

Every gateway applies every entry. With 30 gateways on one-core machines and 3,465 batches a second, that took 35% of a gateway's own time: 10% to test whether objects had been founded nearby, 7% to judge batches, and 7% to copy parts of the state's maps.
The example `following` had not shown this, because its groups had one spot each and were never compared with another. It now has 60 rows for a batch, and sixteen neighbouring groups that race.

## The changes

- **Spots are compared along their common border only.** The old test descended from the twelve faces, and asked a library for a cell's neighbours at each step. Now one side lists the cells of order 9 around its spots, once for all its comparisons, and the two sorted lists leap over each other. The verdicts are the same.
- **A cell's neighbours are found by arithmetic** on its index, unless it lies at the edge of a face. The library allocated twice for each call. Association and planning gain from this too.
- **A footprint is filed by blocks** of sixteen cells, with a bit for each. A camera's log segment takes one or two items in the index where it took about eight, and a search no longer looks up seven ancestors of each cell.
- **Entries that are read together change one copy of the state.** An entry with objects is void if its last batch is refused, so each was applied to a copy of its own, and copied the same parts of a dozen maps again.
  Now the follower keeps only the state before the stretch. If an entry turns out to be void halfway, it goes back to that and applies the stretch again, with a copy for each entry.

## Foundings that were too rough

The state remembered 1,024 foundings in 131,072 cells, and made room by coarsening the oldest to 128 cells. Once a camera had run for a few seconds, the rough ones alone could take nearly all of that.
Then only the last few were fine, and a rough founding touches all its neighbours, so a group whose match was older than those was void for nothing. Larger groups would have made that worse.
We found this by reading. On real machines in an overload about one staging in five was discarded, and this may have been part of it. There are now 524,288 cells, of which three quarters stay fine, for a megabyte more in a checkpoint.
Coarsening also finds its order in one pass, where it tried each in turn.

## What they gained

These are microseconds for a batch in the example, as the best and the median of seven runs. The build had `opt-level` 2 and the system's allocator, and the machine's load average was 180, so differences under a quarter mean little.
The later builds also give batches times and hidden rows, and their times include the rest of what a `Ledger` does for an entry.

| batches in a group | 1 | 8 | 32 |
|---|--:|--:|--:|
| before | 46, 65 | 18.8, 19.8 | 10.8, 13.2 |
| all the changes, with one entry in a read | 48, 50 | 14.7, 15.7 | 10.2, 12.2 |
| with sixteen in a read, as among many gateways | 27, 29 | 10.0, 12.9 | 7.4, 8.1 |

The last two rows show what sharing one copy gains alone. The new comparison of spots, with the neighbours, took the three figures from 59, 19.2 and 12.4 to 41, 13.5 and 10.5 in one earlier pair of runs.
On real machines the test for nearby objects fell from 9.8% of a gateway's samples to 2.3%, at a higher rate. We did not time the blocks of footprints alone.

**The aim was 10 µs for an entry and 1 for each batch, and it is missed:** this is about 20 and 7. Each batch still gets a record in two maps of its catalog and two of the companion, and an item in the night's list, all of which can be shared between states.
To go much lower, a follower would have to keep a group's records as they came, and index them only when somebody asks.
