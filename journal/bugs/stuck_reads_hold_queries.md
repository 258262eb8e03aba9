# A query waited for a node whose reads hung, as long as that node stored batches

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `stuck_reads_hold_queries.py`, the reads of one node of five hung, while its writes still went to the disk. By
itself, a search moved on to the other copies in a few seconds. Beside two small batches a second, the same search timed out at 45 s.
That broke P60 of [the promises](../../tests/promises.md).

**The cause.** Any call that a node finished counted as progress. So a node that stored batches seemed only busy, and a busy node is
given a minute before its work is sent elsewhere.

**The fix.** The node itself now sees the read that does not end, and says so when it is pinged: see [the rule](save_waits_for_one_stuck_disk.md).
A call that waits pings its peer every second, even if that peer is finishing other calls. A node that really is busy still gets its minute.

**The test.** `test_a_query_leaves_a_node_whose_reads_hang_though_it_stores_batches`, in `tests/cluster/test_faulty_disks.py`, times out
on `5aa71dc`. The script's two searches now take 3.1 s and 0.1 s.

**The cost.** A few more pings while calls are waiting.

**Independent check.** The script passes, in 2.5 s and 0.3 s. But it stops only the opening of files. A wait for [the pages of a file that is already mapped](mapped_pages_are_not_watched.md) was not seen, and now is.
