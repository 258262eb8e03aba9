# Opening an embedded store heeded neither `--timeout` nor Ctrl-C, and `verify` ran past its timeout

**How it showed.** An independent check of [the fix for opening files](bug-opening_files_ignores_timeout_and_ctrl_c.md) looked for other waits. Whoever opens
a store alone first merges its small batches, and other processes wait for that. If that process was paused, `skyweave catalogs --timeout 1`
waited for ever. In Python, Ctrl-C ended that wait with an error that blamed the disk, and nothing looked for it during the merging. `skyweave verify --timeout 1` read its files and ran the reference for as long as that took.

**Cause.** A store was opened outside any call, and waited for its lock in the kernel. `verify` watched only what it asked of the engine.

**Fix.** A store is opened within a call (`Sky::open_within`), and tries for its lock every 10 ms. A merge that is given up leaves the store as one that is killed does.
A command's timeout counts from its start. `verify` reads its files and runs the reference on another thread, as opening a table does.

**Tests.** `test_waiting_for_a_store_that_another_process_is_tidying_stops` and `test_verify_heeds_its_timeout_while_it_reads_the_claims`, in
`tests/cluster/test_stopping_calls.py`. Both fail on `5aa71dc`. In a trial, 50 openings were interrupted at random moments,
and the store was opened again at once. Each stopped within a quarter of a second, and no row was lost.

**Cost.** A command whose timeout is shorter than the merging of its store now fails, and the next one goes on with that merging.

**What is left.** `skyweave.open` stops on Ctrl-C, but has no `timeout`. The deleting of garbage that ends the merging cannot be interrupted.
