# A child can hang if it is forked just as the first store is opened

**This is open.** **Found by** a developer, whose test of [a similar hang](bug-child_forked_in_the_first_match_hangs.md) failed once in 20 runs.

**How it shows.** One thread forks while another opens the process's first store. The child then waits for ever on a lock of SQLite's or of the ledger's when it opens its own. With a fork that is made slow, 5 of 40 did.

**Cause.** Forks are held back by handlers that are registered on first use. A fork that has already begun does not run those.

**What is left to do.** Registering them when the package is imported gave no hang in 80 runs. It was found too late to be checked by anyone else.

**Test.** [`child_forked_as_the_first_store_opens_hangs.py`](../tests/known_issues/child_forked_as_the_first_store_opens_hangs.py), which is expected to fail.
