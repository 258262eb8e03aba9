# Opening an embedded store heeded neither `--timeout` nor Ctrl-C, and `verify` ran past its timeout

**Found by** an independent check of another fix.

**How it showed.** An independent check of [the fix for opening files](opening_files_ignores_timeout_and_ctrl_c.md) looked for other waits. Whoever opens
a store alone first merges its small batches, and other processes wait for that. If that process was paused, `skyweave catalogs --timeout 1`
waited for ever. In Python, Ctrl-C ended that wait with an error that blamed the disk, and nothing looked for it during the merging. `skyweave verify --timeout 1` read its files and ran the reference for as long as that took.

**Cause.** A store was opened outside any call, and waited for its lock in the kernel. `verify` watched only what it asked of the engine.

**Fix.** A store is opened within a call (`Sky::open_within`), and tries for its lock every 10 ms. A merge that is given up leaves the store as one that is killed does.
A command's timeout counts from its start. `verify` reads its files and runs the reference on another thread, as opening a table does.

**Tests.** `test_waiting_for_a_store_that_another_process_is_tidying_stops` and `test_verify_heeds_its_timeout_while_it_reads_the_claims`, in
`tests/cluster/test_stopping_calls.py`. Both fail on `5aa71dc`. In a trial, 50 openings were interrupted at random moments,
and the store was opened again at once. Each stopped within a quarter of a second, and no row was lost.

**Cost.** A command whose timeout is shorter than the merging of its store now fails, and the next one goes on with that merging.

**Independent check.** The fix covered only one of the four locks that an opening waits for. With `segments/label.lock`, `segments/sweep.lock` or the ledger held, as by a process
that was paused in a commit, neither the timeout nor Ctrl-C was heeded. Nor were they during the sweep, which copies every pack when a store of commit 5aa71dc is first opened.
And `skyweave.open` had no `timeout` at all. Now it has one, those steps run on other threads, and a sweep that is given up stops after its current pack.
It keeps the store to itself until then, for it would take a new batch for garbage. An opening that is given up also unlocks the store, where it used only to close
its files: a child that had been forked meanwhile would have kept everyone out. The tests are the last two of `tests/embedded/test_opening.py`, and
`an_opening_that_is_given_up_leaves_no_lock_with_a_forked_child` in `crates/cluster/src/store_lock.rs`.

**Independent check.** In a second one, two threads opened stores of 5aa71dc with 280 small batches, under random short timeouts, and sent a batch whenever they got in. 111 openings were given up and 39 were not, and no row was lost or doubled.
One of the new tests could have hung by chance, because `os.path.realpath` fails if a descriptor is closed while it looks. It now passes over such a descriptor.
`ctrl_c_when` now waits until a call has begun. That is as strict as before, for the limits still count from before the call.

Each part of that fix was later taken out in turn. The three new cases of `test_opening_heeds_its_timeout_whatever_it_waits_for` then failed, and so did the test of the sweep and that of the forked child.
Two more waits were found, [for a command's pipes](command_waits_for_a_pipe_past_its_timeout.md).
