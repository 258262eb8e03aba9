# A merge that was recorded late named a segment that no disk had, and the sound originals were then deleted

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `late_merge_destroys_acknowledged_batches`, the steward stalled between merging a cell and recording that. The cell's nodes came back one at
a time on disks from just before the merge, with `health --check` passing after each. The merge was recorded, and 40 acknowledged batches were swept away.

**The cause.** Nothing voided an entry whose copies were made before their node restarted. And the originals were deleted on the ledger's word alone.

**The fix** has two parts.

1. A merge counts only copies on nodes that have not been doubted since it began, [as a commit does](visit_acknowledged_with_no_copy_left.md). The late merge is void, and is simply made again.
2. What a merge has replaced is kept until its replacement has been seen. Just before each sweep, the steward asks the nodes for the new segments, and records
   which were on no disk. Their originals stay, through any number of later merges, and the steward's log says so. Nothing puts them back in use by itself.

**Tests.** In the ledger's tests, `neither_a_merge_nor_the_release_of_a_spare_copy_counts_on_a_doubted_node` and
`what_was_merged_is_kept_until_the_segment_that_now_has_its_rows_is_seen`. With a real steward, `the_originals_of_a_merged_segment_that_is_missing_are_kept_until_it_is_back`.
The simulation holds merges back while their nodes are rolled back, and `a_merge_that_counts_copies_from_before_a_roll_back_is_caught` sees it fail without the first part.

**The cost.** The steward has a new kind of decision. Each sweep that follows a merge takes one more entry, and one more call to each node that merged.
Garbage goes at the same sweep as before, but a drain may end up to one sweep later, which is half of `--collect-after` in a small cluster.

**Independent check.** The script passes, with the merge caught and all 20,000 rows left. Each part of the fix was taken out in turn, and its tests failed.
The steward has since been split into rounds of repair and of merging. That leaves the proof whole, for the sweep asks the nodes itself and does not use the census.
But [the merged parts of loads were never looked for](merged_parts_of_a_load_are_swept_unseen.md), which is now fixed. To be "seen" means that one node lists the segment and knows of no damage to it: its rows are not read.
A cluster of 5aa71dc, with a checkpoint and an unfinished load, was started with the new code. It gave the same counts, finished the load, and drained a node in 11 seconds.
