# A nearest match with a large k kept a node busy for minutes, or took it past 4 GiB

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `nearest_with_a_large_k`.

**Cause.** Each neighbour was inserted into a sorted list, which took time in `k` and was not counted as work. And all
the neighbours of one left row were built at once, from whole copies of their segments' columns.

**Fix.** The neighbours are kept in a heap, whose work is counted, and the search can be stopped between segments. If
one row's neighbours are too large for a piece, they are handed back as units that each name a few of them. Only the
rows that are taken are kept of each segment's columns. This also replaces the refusal of a long left value with many
neighbours.

**Test.** `the_many_wide_neighbours_of_one_row_come_a_few_at_a_time` and
`test_many_neighbours_that_are_met_farthest_first_are_found_in_seconds`.

**Cost.** The right columns of a nearest match are copied once more.

**Independent check.** The script passes, and so do the property tests of matches. Eight matches with `k` of 90 and 200
among rows of 700 kB, with ties, a condition and a retracted batch, agreed with brute force, and each image stayed with
its row. [Very long ids](long_ids_in_ties_fill_a_node.md) were another way to fill a node.
