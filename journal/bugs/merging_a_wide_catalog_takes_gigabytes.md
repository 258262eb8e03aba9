# Merging a few megabytes of a catalog with very many columns took gigabytes

**Found by** the independent search of commit 5aa71dc.

## How it showed

`merging_a_wide_catalog_takes_gigabytes`. An embedded store with 17 MB of rows in 1,300 columns took over 4 GiB to open.

## The cause

A round's merges were limited by the bytes of their values. But each column of each segment also takes about 600 bytes, and all are in memory at once.

## The fix

`Layout::overhead_bytes` says what a segment's columns take. A node is given 128 MiB of that in a round, counting the segments that it reads and those that it makes.
Repair counts it too, in the size of each errand.

## The test

`a_node_is_given_only_as_many_columns_to_merge_as_fit_in_its_memory`, among the steward's plans.

## What it cost

A wide catalog is merged in more rounds: with 1,300 columns, 171 segments at a time.

**Independent check.** The script passes with 400 MiB. A store with 4,000 one-row batches of 1,300 columns in one cell was then backed up in 401 MiB.
But [reading it took 3 GiB](nearest_opens_every_column_of_every_batch.md), which is now fixed too.

The test was later seen to fail with the fix taken out.
