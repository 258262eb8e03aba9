# A child can hang if it is forked just as the first store is opened

**Found by** a developer, whose test of [a similar hang](child_forked_in_the_first_match_hangs.md) failed once in 20 runs.

**How it showed.** One thread forks while another opens the process's first store. The child then waits for ever on a lock of SQLite's or of the ledger's when it opens its own. With a fork that is made slow, 5 of 40 did.

**Cause.** Forks are held back by handlers that are registered on first use. A fork that has already begun does not run those.

**Fix.** Python registers them when the package is imported. None of 80 children hung after that.

**Test.** `test_a_child_can_open_a_store_though_its_fork_began_before_the_first_was_opened`, in [`test_processes.py`](../../tests/embedded/test_processes.py). Without the fix it fails in about one run of eight.

**Cost.** None.
