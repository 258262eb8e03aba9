# A store that two processes kept open freed nothing

**Found by** a developer, who [wrote its collector](0146-collecting-while-open.md).

**How it showed.** Beside `skyweave serve` or an idle notebook, a writer kept a file for every batch and for every generation of merges.

**Cause.** A process knew only its own leases, so it moved the fence only while it was the store's only user.

**Fix.** Each process locks one byte of `lock.users` for every epoch in which it has work, and a collector stops the fence at the first locked byte (`cluster/src/store_lock.rs`).
We had thought that each would have to renew its leases in the ledger, which an idle process cannot do. A lock needs no renewing, and ends with its process.

**Test.** `a_store_that_stays_open_frees_what_no_query_of_any_user_may_need`, in `cluster/src/embedded.rs`. Before, it asserted over 150 files beside an idle user.

**Cost.** Up to two system calls for each call to an embedded store.
