# Catalogs of four batches each got round both limits on small segments, and others were refused for their debt

**Found by** an independent check of another fix.

## How it showed

An independent check of the fix for `scattered_batches_fill_memory` sent four scattered batches to each of three names, with merging held up. The limits were 1,000 and 4,000,
and the cluster took all 14,424 segments. With the cluster past its limit, a catalog of one cell was then refused at its fifth batch.

## The cause

A catalog that owed nothing was never refused. Its first three batches counted as scattered, and the fourth made unmerged segments of them all, which emptied the other account again.
And a catalog could owe only as much as was left free, which was nothing once others were past the limit. A cluster that an earlier build had flooded starts in that state.

## The fix

Unmerged segments past the limit now use up the scattered account too. Each catalog may have an equal share of half the limit, whatever the others owe.
Once the cluster owes half its limit, dropped catalogs are merged with the same haste as the rest. All this is in `cluster/src/debt.rs`.

A refusal for segments that no merge can remove no longer begins with `overloaded`, since waiting does not help. It is a plain `Unavailable`, as for a full disk.

## The tests

`catalogs_of_four_batches_each_cannot_pass_between_the_two_limits` and `a_catalog_that_owes_little_goes_on_in_a_cluster_that_is_far_past_its_limit`,
in `crates/cluster/tests/mishaps/debt.rs`. Both were seen to fail without the fix.

## What it cost

While a cluster is far past its limit, a batch that scatters over 1,000 small segments across the sky is refused under any name. Compact batches under ever new names are stopped only by the last limit, of 3,000,000.

**Independent check.** This was by reading only. A name that is slowed is always merged with haste, so no refusal for unmerged segments waits for a merge that is not planned.
A repeat passes every limit. Dividing a cell can still add small segments that no limit stops, but only one for each catalog and cell.
