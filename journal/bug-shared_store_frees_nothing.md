# A store that two processes keep open frees nothing

**This is open.** **Found by** a developer, who [wrote its collector](0146-collecting-while-open.md).

**How it shows.** Beside `skyweave serve` or an idle notebook, a writer keeps a file for every batch and for every generation of merges.

**Cause.** A process knows only its own leases, so it moves the fence only while it is the store's only user.

**A fix that was undone.** In commit `b800dc7a`, each process locked one byte of `lock.users` for every epoch in which it had work, and a collector stopped the fence at the first locked byte.
An independent tester then showed that a batch which takes over 20 to 45 s to read was always refused beside another writer, which is worse than this bug. Its lease came from the state that its process last knew, and that was already behind the fence.
A second try must read the latest state before it takes a lease, for resends too. The tester also found that a reader keeps deleted packs mapped, and that short openings beside a server still free nothing.

**Test.** [`shared_store_frees_nothing.py`](../tests/known_issues/shared_store_frees_nothing.py), which is expected to fail.
