# What sees a hidden row

## The problem

Two wrong answers had one cause. Something chose or kept rows before the tombstones and merges were applied:
[a holder's choice of the nearest rows](bugs/withdrawn_row_hides_the_true_nearest.md), and [a gateway's largest radii](bugs/receipt_by_own_radii_misses_pairs_after_a_merge.md).
So we read every place that chooses, counts, excerpts or keeps rows.

## Two rules

**A slice with no `shown` has every row of its segment.** That now includes its margin, and the parts that belong to other cells. Only `Plan::slices` makes slices of stored rows.
Whatever takes a short cut tests that one field.

**The ledger says once what may have changed between two versions.** `Catalog::alterations` gives values of the enum `Alteration`, and each caller matches them in full.
A new way to change rows then does not compile until every caller has said what it means. The callers that could bear only new rows share `has_only_gained`.

## The places

| what it does | where | why a hidden or merged row cannot mislead it |
|---|---|---|
| Reads a slice for a search, a match, a statement or a group | `answer/shown.rs`, `numbered.rs` | It applies tombstones and merges before any filter or join |
| Fetches only the nearest rows of another node's segment | `node/strays.rs` | Only with no `shown` and no filter. **This was wrong** |
| Fetches the rows in an area or a circle, and keeps such excerpts | `node/tail.rs`, `node/fetch.rs` | It chooses by position alone, and keeps raw rows. Tombstones are fetched whole and applied at each use |
| Keeps log segments on a gateway | `receipt/tail.rs` | The same |
| Picks blocks, or rows by their ids | `answer/blocks.rs`, `answer/searched.rs` | It only leaves out rows that cannot pass. A column with merges has no bounds, and its index is asked for the duplicates too |
| Stacks small segments | `answer/stacked.rs` | Only with no `shown`. Each is read through its own merges |
| Counts rows for a prior from the ledger | `density.rs` | Only with no `shown`. A node counts the others |
| Finds a distance for a match with no radius | `unlimited.rs` | It takes a row off for each tombstone, so it has a lower bound |
| Counts a catalog's rows | `ledger/history.rs` | Each record says how many rows it hides |
| Bounds motions and errors | `sky/extremes.rs` | A hidden row can only widen the search |
| Keeps the largest radii of a column | `receipt/radii.rs` | It matches the alterations. **This was wrong** |
| Keeps pairs that nodes found before a commit | `write/handover.rs` | `has_only_gained`, and nothing was gained nearby |
| Keeps a group's head start | `receipt/head_start.rs` | `has_only_gained`, and what was gained is searched too |
| Keeps an association's candidates | `write/candidates.rs` | Nothing has changed nearby, or else `has_only_gained` |
| Keeps the rows that a withdrawal has looked up | `write/look_ups.rs` | `has_only_gained` |
| Keeps a set of regions | `read/region_sets.rs` | It is kept by the set's last change. A withdrawal is a batch, and a set reads no objects |
| Reads an expired batch at a later version | `read/query.rs` | It matches the alterations. [**This was wrong**](bugs/expired_batch_is_followed_short.md) |

## The kinds of row

- **A row in a margin** has its tombstone in the margin of the same cell, for tombstones are cut as rows are. A tombstone in a log segment is found by its distance from the cell.
- **A coarse segment, or one whose cell has split,** is given the tombstones of the part that is read. It has `shown` if any part of it has one.
- **An unflushed row** is given the tombstones of the cells in its log segment's footprint.
- **A row that an upsert has moved** is two rows. The tombstone has the old position, and hides only older versions, so the new row is never hidden even if it has not moved.

`tests/cluster/test_hidden_rows.py` has all of these but a coarse segment, which takes a store of 100,000 segments. `test_small_catalogs.py` has such a store, and withdraws rows of a small coarse segment there. No test has a coarse one that is large enough to be fetched in part.

## What else was tried

The node could have refused the short cut for any slice that is only a part of its segment. That is one line, but every wide match for the nearest would then fetch all the rows in its circles,
also from a catalog that has never hidden a row.
