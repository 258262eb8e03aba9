# A server that waited for a page of a mapped file called its disk sound

**Found by** an independent check of another fix.

**How it showed.** It was found in a check of [`stuck_reads_hold_queries`](stuck_reads_hold_queries.md), and has no script of its own. With the pages of one node's packs
made to hang, its queries stood still, and `health` did not name it in three minutes. That broke P60 of [the promises](../../tests/promises.md).

**The cause.** The watchdog saw the first reading of a column, which checks all its bytes. Later queries use the same numbers in place. If the kernel has dropped their pages
meanwhile, it is the join itself that waits for the disk, and nothing watched that. The same held for the rows of an upload that wait on a gateway's disk.

**The fix.** The watchdog now follows every computation that takes a turn on a core (`computing`, in `crates/store/src/watchdog.rs`). Such a thread may sleep for other reasons.
So it counts as waiting for the disk only while Linux says that it cannot be woken, and while it neither computes nor is given a page.

**The tests.** `test_health_names_a_node_that_waits_for_the_pages_of_a_mapped_file`, in `tests/cluster/test_faulty_disks.py`, was seen to fail without the fix. It imitates the wait,
for no real disk was made to hang. A unit test beside the watchdog pins what does not count.

**The cost.** Twice a second, the watchdog reads one small file of `/proc` for each thread that is computing. Other systems than Linux do not have this part of the watchdog.

**Independent check.** Its cluster test passed eight times of eight on an overloaded machine, and the node that it blames was read from in each of three more clusters. The rule itself was only read.
