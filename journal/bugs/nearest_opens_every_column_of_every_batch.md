# Reading a very wide catalog that was in thousands of small segments took gigabytes

**Found by** an independent check of another fix.

## How it showed

An independent check of the fix for `merging_a_wide_catalog_takes_gigabytes` sent 4,000 batches of one row and 1,300 columns to one cell of a store that stayed open.
Those are 21 MB of values. A search took 3,165 MiB, and a match for all the columns 2,891 MiB. A cluster allowed twice as many segments in a cell.

## The cause

A piece of an answer ended when its values were large enough. But each column of each segment that it has opened takes some 600 bytes until then.

## The fix

- A piece of a search, or of a match for all pairs, ends once it has opened about half a million columns, which is some 300 MiB.
- In a cluster, a cell may have only as many unmerged segments of a catalog as take 512 MiB in that way. With 1,300 columns that is 686, and with up to 108 it is still 8,000.
  This bounds every kind of query there.
- A nearest or mutual match first opened every column of every right segment, to see how large a pair might be. An embedded store refuses no batch, so nothing bounded that.
  Now the largest segment stands for the others until the partners are known. Then only their segments are opened, and the piece ends at the left row whose partners
  would open too many columns, or take too many bytes. If one row has too many partners, they are shared out among several pieces.
- A piece also kept the whole directory of every pack that it had read from, at 64 bytes for each column of each segment in it. That got round the limit on open packs,
  even for a match that asked for no columns. It now keeps only what it needs to check the columns that it has used.
  Counting the nearest pairs of one row, among 700 batches of 1,300 columns in eight cells, took 1,791 MiB before that and 295 after.

## The tests

The six of `crates/query/tests/wide.rs`, which were seen to fail without the fix, and `a_cell_may_have_fewer_unmerged_segments_if_they_have_very_many_columns`
in `crates/cluster/tests/mishaps/debt.rs`. `a_reading_does_not_keep_the_directory_of_its_pack` is in `crates/store/src/reading.rs`.

## What it cost

The senders of a wide catalog are slowed sooner. A match with over half a million columns in the segments of one cell is answered in more pieces, and its small left segments are joined one by one, which is far slower.
A nearest match searches again for the left rows that did not fit, which happens if a small segment has much longer values than the largest.

**Independent check.** Sixty nearest, mutual and unmatched queries agreed with brute force, pair for pair and in the values that came with them. The right side had 15 batches, and the small ones had notes of up to 4 MB,
so that the largest segment was a bad guide to the size of a pair. They had k up to 90, every `keep`, conditions on both sides, self-matches and two margins, and lay at a corner of cells and near a pole among other places.
Then one bit of a pack was flipped under an open store, 100 times, with the file's time put back. Each search was refused or was right. The memory was not measured again.
