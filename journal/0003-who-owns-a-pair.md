# Who owns a pair

## The problem

Margins put a row in up to four cells, so a pair near an edge can be found in several. It must be
reported once, by a rule that each cell can apply alone, and that still holds when cells split, when
a batch arrives during a query, and when a node fails half-way through an answer.

## The options

These were weighed on paper; only the first was built.

| rule | cost | why not |
|---|---|---|
| **The left row's home cell.** Left is home rows; right is home rows and margin | none | chosen |
| Find pairs anywhere, then remove duplicates | a shuffle of every pair near an edge | ids may repeat, so a duplicate cannot be told from a second true pair |
| The cell of the pair's midpoint | margins half as wide, on both sides | one left row's partners are spread over cells, so nearest, unmatched and "a region selects left rows" each need a second pass |
| The smaller of the two home cells | both sides need margins | the same, and a split moves pairs between cells |

With the chosen rule, everything about a left row is decided in one place. A cell that cannot be
answered is then exactly a range of left keys, which is what `missing` reports.

## What follows from it

- **A split changes no data.** A segment is sorted by key, so a child's left rows are a range of its
  parent's segment, and the parent's rows and margin contain the child's.
- **A wide radius uses no margins at all.** It reads each right row at its home, where it is once.
- **A mutual match** needs rival left rows within twice the radius, so with a margin of 10" it goes
  the wide way from 5" on, although its right rows are still local.
- **A receipt is an ordinary query**: left is the batch, and right is the catalog at the batch's
  version. Of two concurrent visits the later sees the earlier, with no rule for that case.

## A wrong guess

"In a self-match keep the pair if the left id is smaller" looked complete. It loses pairs in two
cases: a receipt, whose older partners are never on the left; and different filters on the two sides,
where a bright star with a larger id than its faint companion would vanish. One rule covers both: *a
pair is dropped only if its mirror image is certain to be reported.* The region is left out of that
rule on purpose, so that the answers for disjoint regions add up to the answer for their union.
