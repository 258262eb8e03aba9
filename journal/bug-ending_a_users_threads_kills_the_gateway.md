# A gateway died of a segmentation fault when it ended an idle user's threads

**How it showed.** Once, in the audit's night "old disks", a gateway that no fault had struck was found dead, with nothing in its log. The kernel had logged a
segmentation fault in the C library, on one of its low threads. The instructions that it printed read as those of `pthread_detach`.

**Cause.** This is inferred from that and from reading. [Each user's statements have threads of their own](bug-sort_holds_up_other_users.md), with stacks of 32 MiB, and those of an idle user
were ended with `shutdown_background`. That detaches each thread just as it exits. glibc's `pthread_detach` reads the thread's record after letting go of it, and by then so large a stack may have been unmapped.

**Fix.** The threads are joined instead, by another thread (`wind_up`, in `crates/cluster/src/workers.rs`).

**Test.** Only the night that showed it, and that by chance. Over a minute of statements from sixteen users in turn did not bring it back, so no test fails surely without the fix.

**Cost.** None that is known.
