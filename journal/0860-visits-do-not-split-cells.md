# Visits do not split cells

## The problem

A cell split once all catalogs together had 500,000 rows in it, and a split cannot be undone. Every catalog shares the tiling, so a telescope's own detections cut its fields ever finer.
In a model of the benchmark's nights, a visit to the bulge went from 220 cells to 3,170 within a year. On 60 local nodes, a visit that was cut so finely could no longer go straight to the nodes, and its entry in the ledger grew from 13–38 KB to 151 KB.
The children of a cell stay on its nodes, so those splits did not even spread the work.

A second rule made cells smaller in a larger cluster, to give each node 32 of them. A visit of 40,000 rows took 25 deliveries on 200 nodes, and 62 on 400 or 1,000.

## The options

| rule | |
|---|---|
| Count only loads and a catalog's first batch | The ledger would have to remember which rows came how, through merges, flushes and back-ups. A catalog that is appended in many large batches would never split, and a match of two such catalogs grows as the square of a cell's segments. Not built |
| Let piled rows split cells down to order 8 only | The bulge stays at 220 cells, but the model's median visit still goes from 20 cells to 63 in ten years. Not built |
| Count only segments that have not been merged | The tiling would depend on when the steward happened to run. Not built |
| **A batch splits a cell only if it brings that cell a 32nd of the limit itself** | chosen |

The chosen rule needs no new state. It asks whether the batch that would make the split is large enough to pay for it: each quarter still gets about 4,000 of its rows.
So a visit of N rows ends up in at most about N / 4,000 cells, or in those that the reference catalogs made, whatever the age of the store. The benchmark's visits bring a cell 1,000 to 5,000 rows, and the threshold is 15,625.

Three more parts close the gaps that this leaves.

- **Cells wider than a field (below order 5) split as before.** A visit lies in only a few of them, and a catalog that is appended in small all-sky batches would otherwise stay in twelve cells.
- **For a load, merged rows count a 32nd.** Otherwise a new reference catalog that is loaded in the tenth year would make all the splits that the visits had not: three orders in the bulge, by our sums. A restore counts in the same way.
- **The steward splits a cell that takes a 16th of a disk,** and scatters its quarters, as it does a busy one. A cell moves as one piece, so this is the limit that matters. A ten-year bulge cell of 7 GB is far below it on ordinary disks, and a deep field is not.

A field with no reference rows needs no special case. Its first visits split it until they are thin, and it then stays so. Stores that have split already lose nothing, for the rule only ever says no to a further split.
Tests with a limit of 100 rows have a threshold of 3, so they still make their splits by sending batches.

For the size of the cluster, the order of the sparse sky now stops at 5, which is what 97 to 384 nodes had. Nothing changes up to 384 nodes, so the night on 100 machines is cut exactly as it was.
We did not stop at 4. A run of visits to one sparse field would then put about twice as much of each visit on its busiest node, and [the wait is that node's](0033-pods-and-siblings.md).

## What it gained

On five local nodes, 100 times the limit went to one field in 166 visits, and neither catalog gained a cell. In a field with no reference rows, the splits stopped within the first 100 times the limit, and 200 times more made none. Both are tests.

On 1,000 local nodes, a visit of 40,000 rows took **28 deliveries where it had taken 62,** against 25 on 200 nodes. The same small sky took 24,800 segments and not 94,400. That was one run, on a machine too busy to compare processor times.
In a test of placing, the fullest of 1,000 nodes has under 1.25 times the mean with cells of order 5.

## The price

A match of a field's history with itself joins each of a cell's full segments with each other, and a cell now has more of them. That cost grows with age, where it used to be paid by every visit. We have not measured it.
A flush counts as one batch, so a large backlog for one field can split it as a large visit would.

## A test that passed by chance

The test of 166 visits failed on a faster build, with 66 cells for 65. One nearly empty cell at the field's edge splits at the 29th visit in every run, and has all its rows in one quarter. It is counted twice until the steward has divided its old segments, which on slower builds had happened before the last visit.
So "neither catalog gained a cell" is true, but "no cell split" was not. The test now waits for that division, and demands the same counts. A split of any cell with rows in two quarters would raise them for good.
