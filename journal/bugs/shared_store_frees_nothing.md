# A store that two processes kept open freed nothing

**Found by** a developer, who [wrote its collector](../0146-collecting-while-open.md).

**How it showed.** Beside `skyweave serve` or an idle notebook, a writer kept a file for every batch and for every generation of merges.

**Cause.** A process knew only its own leases, so it moved the fence only while it was the store's only user.

**Fix.** Each process locks one byte of `lock.users` for every epoch in which it has work, and a collector stops the fence at the first locked byte (`cluster/src/store_lock.rs`).
A lock needs no renewing, and ends with its process.

**The first try was undone.** Commit `b800dc7a` did only that, and an independent tester found three faults in it.

- A batch that took over 20 to 45 s to read was always refused beside another writer. Its lease came from the state that its process last knew, which was behind the fence. An embedded store now reads the ledger again once a batch's rows have come.
  A slow resend was suspected of the same. That was never reproduced, but it reads the ledger again too.
- A reader kept deleted packs mapped, and so their space. Each listing of a shared folder now forgets the packs that have gone. A reader that asks nothing more still holds what it last read.
- Short openings never collected, because each waited 10 s from its own start. The wait now counts from any process's last collection, which is the time of `lock.users`.

**Tests.** `a_store_that_stays_open_frees_what_no_query_of_any_user_may_need` and `a_batch_is_stored_however_much_another_user_collects_while_it_is_read`, in `cluster/src/embedded.rs`, and `tests/embedded/test_freeing.py`.
They bound the most files as well as the fewest.

**Cost.** Up to two system calls for each call to an embedded store, and one more read of its ledger for each batch.
A process that is paused for over 10 s between reading the ledger and taking its lease can now get `Unavailable` beside another writer.

**A regression of the second try.** A tester paused a process while it swept, and every other writer then waited for it in an ingest. A collector now takes a turn that nobody waits for, and collects nothing without it.
The test is `test_no_batch_waits_for_a_process_that_is_paused_while_it_collects`.

**Independent check.** An independent tester ran two writers beside `serve`, an idle opening and two readers in mid-result, one of them paused. The files grew to 1,772 while the readers held on, and the one that went on got all its rows. Ten seconds after the paused one was killed there were 532, and 420 after 3,672 batches. The final count was right. Another tester found that [deleting `lock.users`](deleted_lease_file_fails_a_query.md) hid a lease.
