# A ledger whose database had once passed its quota never served again

**Found by** the independent search of commit 5aa71dc.

**How it showed.** [Journal 0015](../0015-folding-the-log.md) suspected it, and the test below proves it with a quota of 1 MB in place of 8 GiB.
Once the database had outgrown the quota, the ledger refused writes. After a cold start, two members could not even come back.
It is unlikely at 8 GiB, and nobody has met it in use.

**Cause.** etcd raises an alarm, stores it, and refuses every write until somebody disarms it. Reading a version, folding the log and
restarting a member all begin with a write, and Skyweave has no command that disarms it.

**Fix.** Members run without a quota, so the alarm is never raised. A full disk still pauses a member, and that ends by itself.

**Test.** `a_database_that_has_been_large_does_not_stop_the_ledger`, in `crates/launcher/tests/ledger_members/growth.rs`.

**Cost.** Only the disk limits the database. An alarm that an older build has already raised, or one in a site's own etcd, still needs `etcdctl alarm disarm`.

**Independent check.** Its test fails with the launcher of 5aa71dc, where a member never gets its vote, and passes now. Nothing else was run.
