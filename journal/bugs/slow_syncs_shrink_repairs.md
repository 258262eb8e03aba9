# Where every sync was slow, repair fell to about one segment a second

**Found by** a developer, who played a starved night with a second added to each sync, while mending [the check of a returning disk](returning_node_checks_its_files_one_by_one.md).

**How it showed.** The count of endangered segments fell from 790 to 661 in 68 s.

**Cause.** The steward shrinks a node's errands until they take two seconds, as if their time were in proportion to their segments. But an errand of any size waits for two syncs.
So errands shrank to four segments, and took just as long as before.

**Fix.** An errand always has as many small files as the node syncs side by side, with all their segments. It goes below that for a minute after an errand has timed out, since a slow link or source does cost by the segment.
Aiming at a longer time was considered. It would not help once the two syncs alone take that long, and one slow node would hold up each round for longer.

**Test.** `slow_syncs_do_not_shrink_an_errand_below_the_files_that_are_synced_together`, in `crates/cluster/src/steward/pace.rs`.

**Cost.** Behind a link of under 140 kB a second, one errand a minute can time out.
