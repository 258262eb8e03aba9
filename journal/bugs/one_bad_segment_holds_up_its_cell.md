# One segment that could not be merged held up its whole cell, and in the end its catalog

**Found by** an independent check of another fix.

## How it showed

An independent check of the fix for `one_catalog_stops_all_merging` looked for other segments that cannot be merged, and wrote a test for each.

- With one segment whose replicas differed, none of the next 59 batches of its cell was merged.
- With one that had no copy left, its cell was not merged either. In both cases the catalog's senders would have been refused for good at 8,000 segments.
- With one that could not be divided, no cell ever moved to a new node.
- Nulls in a list of fixed length still counted as no bytes, so segments with hundreds of millions of them passed for small ones, and were merged.

## The cause

The steward planned the same merge again in every round, or none at all. It left out only the segments that a node had reported. And moves waited for every division.

## The fix

One question, `Scene::can_rewrite`, now decides which segments are merged, divided and waited for. It leaves out those that have no copy, those that a node has failed on,
and for ten minutes those of a merge on which the nodes disagreed. Each item of any list counts as at least a byte. A node refuses a merge whose segments are far larger than the ledger says,
as those of an earlier build may be.

## The tests

All were seen to fail without the fix.

- `replicas_that_differ_do_not_keep_the_rest_of_their_cell_from_being_merged`, in `crates/cluster/tests/mishaps/debt.rs`.
- `a_segment_that_has_no_copy_left_does_not_keep_the_rest_of_its_cell_from_being_merged` and `a_segment_that_cannot_be_divided_does_not_keep_cells_from_moving_to_new_nodes`, among the steward's plans.
- `a_list_of_items_that_take_no_bytes_is_not_taken_for_a_small_one` in `store/src/size.rs`, and `a_segment_that_is_far_larger_than_the_ledger_says_is_not_merged` in `batch/src/recut.rs`.

## What it cost

Lists of flags count for eight times what they did, and so go in smaller segments and pieces. Sound segments that shared a merge with a bad one are left out with it, up to 511 of them.
Replicas that disagree show in the steward's log, but not in `health`.

**Independent check.** On a cluster of ten nodes, every copy of one segment was deleted, and 149 more batches were sent to its cell. Ten seconds later no segment was unmerged,
`health` showed one that was unreachable, and a search of that catalog was `Unavailable`. Replicas that differ, and the lists, were only read.
