# A gateway died of a segmentation fault when it ended an idle user's threads

**Found by** a night of the audit.

**How it showed.** Once, in the audit's night "old disks", a gateway that no fault had struck was found dead, with nothing in its log. The kernel had logged a
segmentation fault in the C library, on one of its low threads. The instructions that it printed read as those of `pthread_detach`.

**Cause.** This is inferred from that and from reading. [Each user's statements have threads of their own](sort_holds_up_other_users.md), with stacks of 32 MiB, and those of an idle user
were ended with `shutdown_background`. That detaches each thread just as it exits. glibc's `pthread_detach` reads the thread's record after letting go of it, and by then so large a stack may have been unmapped.

**Fix.** No thread that might be ending is detached (`store/threads.rs`). A runtime's threads are joined, by another thread, and a thread that nobody waits for does not begin until it has been detached.

**Tests.** `tests/sharing/test_threads.py` preloads a `pthread_detach` that waits a tenth of a second, and kills the process if the thread has ended meanwhile. That makes the race certain. It does not prove that the race caused that night's death.

**Cost.** Closing a client starts one short-lived thread.

**Independent check.** The first fix covered only a user's threads, and had no test. Both of the tests above failed with it. A gateway also detached the short thread that lists its catalogs,
and a client the thread that opens a file and those of its runtime. A member of the ledger still detaches the thread that looks up names, once, as it starts.

**A second independent check.** The present fix was only read, and both tests were run ten times.
