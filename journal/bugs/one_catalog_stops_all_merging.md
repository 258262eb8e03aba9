# One catalog that could not be merged stopped all merging on its nodes, and `health` did not show it

**Found by** the independent search of commit 5aa71dc.

## How it showed

`one_catalog_stops_all_merging`. After four batches with long lists of nulls, no other catalog's segments were merged again, even once that catalog was dropped.

## The cause

A null takes no bytes, so those segments passed for small ones. Joining them overflowed Arrow's offsets, which panics, and the panic failed the node's whole errand in every round.

## The fix

- Each item of a list counts as at least a bit, so segments that are small enough to merge cannot overflow.
- A recipe that fails or panics fails alone. The node reports its segments in each census for ten minutes, and the steward leaves them out.
  This also covers segments that were stored with the old sizes.
- `health` counts them as `unmergeable_segments`. The cluster is still called healthy, because they are replicated and can be read.

## The tests

`a_merge_that_panics_stops_no_other_and_shows_in_health` in `crates/cluster/tests/mishaps/debt.rs`,
`a_segment_that_a_node_could_not_merge_is_left_out_and_the_rest_of_its_cell_is_not` among the steward's plans,
and `a_list_of_items_that_take_no_bytes_is_not_taken_for_a_small_one` in `crates/store/src/size.rs`.

## What it cost

`Stock` and `Health` each have a new field, so the protocol changed.

**Independent check.** The script passes with no panic: the other catalog's 12 visits were one segment after 2 s. Lists of fixed length, replicas that differ and segments with no copy
[did the same harm by other routes](one_bad_segment_holds_up_its_cell.md), which are now fixed. An item of a list now counts as a byte, and not as a bit.
