# Reading a very wide catalog that was in thousands of small segments took gigabytes

**This is still open for nearest and mutual matches in an embedded store.**

## How it showed

An independent check of the fix for `merging_a_wide_catalog_takes_gigabytes` sent 4,000 batches of one row and 1,300 columns to one cell of a store that stayed open.
Those are 21 MB of values. A search took 3,165 MiB, and a match for all the columns 2,891 MiB. A cluster allowed twice as many segments in a cell.

## The cause

A piece of an answer ended when its values were large enough. But each column of each segment that it has opened takes some 600 bytes until then.

## The fix

- A piece of a search, or of a match for all pairs, ends once it has opened about half a million columns, which is some 300 MiB.
- In a cluster, a cell may have only as many unmerged segments of a catalog as take 512 MiB in that way. With 1,300 columns that is 686, and with up to 108 it is still 8,000.
  This bounds every kind of query there.

## What is still open

A nearest or mutual match searches all the right segments of its cell in one piece, and first opens every column that was asked for, to see how large a pair may be.
An embedded store refuses no batch, and merges only when it is opened. So there the memory still grows with the number of batches in a cell, times the columns that are asked for.
To open the store again, or to ask for fewer columns, avoids it. A cure would find the partners first and fetch their columns a few segments at a time. That was not tried.

## The tests

The three of `crates/query/tests/wide.rs`, which were seen to fail without the fix, and `a_cell_may_have_fewer_unmerged_segments_if_they_have_very_many_columns`
in `crates/cluster/tests/mishaps/debt.rs`. [`nearest_opens_every_column_of_every_batch`](../tests/known_issues/nearest_opens_every_column_of_every_batch.py) shows what is open.

## What it cost

The senders of a wide catalog are slowed sooner. A match with over half a million columns in the segments of one cell is answered in more pieces, and its small left segments are joined one by one, which is far slower.
