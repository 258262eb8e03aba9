# A nearest match could have gained rows beyond the nearest

**Found by** an independent tester of matches, by reading the code. It has not been shown on a cluster.

**How it would show.** One left row has over 16 MiB of nearest neighbours, which come from an excerpt of another node's segment. If a node that holds that segment answers the rest, farther rows could be added.

**Cause.** Each chosen neighbour is handed back as a slice of one row. The slice of the excerpt's first row was widened to begin at the segment's first.

**Fix.** A slice of one row is never widened (`in_segment` in `cluster/src/node/tail.rs`).

**Test.** `a_neighbour_that_was_chosen_from_an_excerpt_is_one_row_on_any_node`, in that file. It tests only that function, and was not run without the fix.

**Cost.** None that we know of.
