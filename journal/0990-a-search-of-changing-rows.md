# A search of changing rows

## The question

Withdrawals, upserts, moving objects, merges, retention, columns of radii, coarse segments and sweeps by differences all came at once.
Each had its own tests. This review, by a model that wrote none of them, looked for lost rows, wrong answers and leaks where they meet each other and the older features.
It read the change from 09233db1, and ran small scripts against a build of 52da9c6a. The scripts are not in the repository.

## What it found

| | what happened | cause | state |
|---|---|---|---|
| 1 | After a withdrawal, `find="nearest"` with no radius left out rows. In one case it answered for 1 left row of 10 | The plan asked for a segment's tombstones in the *left* row's cell, found none, and counted on its hidden rows | Fixed in 90697103 |
| 2 | With `new_id`, a detection that was retracted or withdrawn, and sent again with a better position, founded a second object with the same id. A merge then dropped one of the two | The ids were looked up only for an upsert or a replacement | Fixed in 5ac47432 |
| 3 | Once a batch's version had expired, its receipt's objects lacked the withdrawn rows and showed the merged ids | They were read at the latest version | Fixed in 3d0e0437. It is now `NotFound` |
| 4 | An upsert of objects without `id=` replaced another object | The first seed had named its id, and the second guessed a kept column called `id` | Fixed in 5ac47432 |
| 5 | Withdrawing a batch's last row renumbered the groups of all later batches | A batch's size was taken from its highest place that was still shown | Fixed in 74200870 |
| 6 | The store gave an object an id that an unfinished load of a history also had | Loads were not asked for their highest id | Fixed in 5ac47432 |
| 7 | A column of radii with no unit took that of a later batch, so an old row's arcsecond became a degree | Only the units of motions and errors were held fixed | 1d75cbc2 refuses such a column. That fix was read, and not run |
| 8 | Whoever had seeded a catalog's objects could not share it with its first sender | Sharing needed the catalog itself | Fixed in 5ac47432 |
| 9 | Nothing was seen, but a sweep deleted by a list that came only from comparing states. One missed change would have cost all three copies | The list's digest came from the same comparisons, which use a function of `imbl` that dropped changes in its releases 6.0 to 7.0.1 | f4f7aa3f checks the list against every segment. That fix was read, and not run |

The scripts for 1 to 6 and 8 were run again on builds that had their fixes, and passed.

## What is still open

- A `new_id` that equals a seeded object's id founds a second object with that id, if the two are far apart. The survey must keep its ids unique, but nothing tells it that it has not. A merge of that id is now refused.
- A batch that is matched with its own catalog by a column of radii, and itself has a radius over 10 degrees, is stored. Its receipt's pairs are then unread. The guide says that such a visit is not stored.
- `follow("NAME@objects")` gives moved and kept objects as rows, and does not list them as withdrawn. A copy that only deletes the withdrawn ids and adds the rows gets them twice, and the guide does not say to replace them by id.
- The page on back-ups tells how to read their segments, and not that those still have withdrawn rows and unmerged ids.
- By reading only: a first load in parts does not inherit the grants of its catalog's seeded objects. That denies, and opens nothing.

## What held

| what was tried | against |
|---|---|
| About 30 random series of 70 steps: batches, upserts, replacements, loads in parts, withdrawals, retractions, merges, expiries and restores, with integer and text ids, at poles and corners | A model, at the latest version and an older one after each step. This found 1 |
| Ten threads racing on 120 ids, in an embedded store and in a cluster, also while its processes were killed | A replay in order of version, with every receipt |
| Fourteen threads racing with visits, seeds, merges and withdrawals of objects | The tests' replay, and brute force for the receipts |
| Visits, some of them direct, matched with a catalog that was being changed and was lapsing, while a node lost its disk. Once the store was crowded | Brute force, and a back-up restored into an embedded store |
| Segments large enough for blocks and tables of ids: look-ups, ranges, joins, sorts, errors and TAP | pandas |
| 2,600 edits of one catalog, then times, following, retention, expiry and a restore | A model |
| The new calls on the store and the back-up that 1bbd0934 wrote | Their rows before each call |
| 138 kinds of match and statement on a changed catalog, with motions, errors and priors | A fresh copy of its rows |
| 1,439 matches and receipts by a column of radii, and 1,088 mutual ones | Brute force |
| Partial reads of HATS, with the other table in radians, in hours, in other frames or as a stream | The same match in memory, or its known count |
| Six nodes of ten down | Answers were refused or marked as partial, and showed no hidden row |
| Other users, limited tokens and the names of tombstones, for each new call | Nothing leaked |

An object of two detections lies exactly between them, so rounding says which is its nearest. Mutual matches of those differed from brute force only where the two separations
were within 2e-10 arcseconds, and always agreed with the engine's own separations.

Rolling upgrades, wrong clocks and the sender's two lanes were not tried. The allocator's cache and the followers' reads were read, and had no test of their own here.

## Wrong guesses

- A row's copies in margins seemed able to outlive it, if its cell had split before its tombstone was cut. They cannot, because a margin's windows do not depend on the tiling.
- Tombstones are retired as soon as a merge has sifted their rows, which would bring the rows back if that merge were undone. No merge is ever undone.
- Choosing HATS partitions reads the other table first, which seemed likely to use up a stream. The pairs were all there.

## What to learn from it

Every wrong answer was outside the function that hides rows. Finds 1, 3 and 5 were in older code that reasons from the ledger's counts, or that assumes that a batch keeps all its rows.
The next feature that takes rows away should begin with a list of such places.
