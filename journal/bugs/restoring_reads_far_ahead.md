# A restore into an embedded store read up to 768 MiB ahead of its disk

**Found by** a new test of a catalog that is larger than memory.

**How it showed.** Nothing had tested a catalog that is larger than a process's memory (P77). The first test to do so ingests 2 GiB, backs it up,
restores it, matches it and writes every row, and allows each process 512 MiB of its own. The restore took 952 MiB, and the other steps under 300.

**Cause.** Groups of segments were begun for as long as the working memory lasted. In a cluster that means three, because each is copied for the wire.
A lone node makes no such copies, and so began 24.

**Fix.** A lone node has two more groups under way than it has cores (`crates/cluster/src/gateway/staging.rs`). That holds for its ingests too.

**Test.** `tests/embedded/test_larger_than_memory.py`. It looks at each process's anonymous memory every 5 ms, and checks every row that is written.

**What it does not show.** To be quick, it sends batches of 33 MiB and has small cells. With one large batch and the usual cells, an embedded store needs more:
it keeps 1 GiB of the batch in memory, and a back-up or a restore holds 16 segments of up to 96 MiB. It does not adapt to a smaller machine.
That was tried once, on four cores, with one batch of 6 GiB. The ingest took 2.5 GiB, writing every row 0.8, the back-up 1.5 and the restore 0.9.

**Independent check.** Two catalogs of 1.5 GB, each sent as one batch, were backed up and restored on four cores. One had rows of 100 kB, all at one spot, and the other rows of 1 kB over much of the sky.
No segment was over 96 MiB in either. The back-ups took 1.4 and 1.5 GiB, and the restores 1.1 and 1.2 GiB, and both gave the right count and sum of ids. That is within the 16 segments above,
though catalogs of this size are too small to show that it grows no further. With the fix taken out, the test fails in its restore.
