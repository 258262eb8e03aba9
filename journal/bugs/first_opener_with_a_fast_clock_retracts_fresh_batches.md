# The first process to open a store was believed, however fast its clock

**Found by** an independent tester.

**How it showed.** A reader whose clock was a year ahead was the first to open a store of release 0.6. Once it had been open for the catalog's span, it retracted batches that were a second old.

**Cause.** Without a note from this start of the machine there were only two clocks, and the process's won against the file system's.

**Fix.** The kernel's clock is asked directly as the third. If the file system sides with it, the process is outvoted, and the kernel's time is noted. The file system alone is not enough, for a file server with a wrong clock would then date every batch.

**Test.** `test_so_is_the_first_to_open_the_store` in `tests/embedded/test_wrong_clocks.py`. Three older tests there had relied on a first opener being believed. They now play a whole machine whose clock jumps, and assert what they did.

**Cost.** None.
