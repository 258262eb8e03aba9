# Drops did not fence a sender that had stayed connected while an older back-up was restored

**Found by** an independent tester of operations. Its script was `sender_outlives_a_restore`.

**How it showed.** A sender stayed connected while its cluster was lost, and an older back-up was restored into a new one at the same address.
One of its later batches was held up on its way, and its catalog was dropped meanwhile. When the batch arrived, it brought the catalog back.

**Cause.** Each attempt names the latest version that its sender has heard of, and is void if its catalog was dropped after that. The sender went on naming a version of the old cluster,
which was higher than any in the new one. So every drop seemed to have come before the attempt.

**Fix.** A gateway refuses a batch, a save, a retraction or a drop that names a version which the cluster has not reached (`check_fenced`, in `crates/cluster/src/gateway/eras.rs`).
It asks the ledger before it refuses, for it may merely lag behind the gateway that told the sender. The sender of a batch then asks for the latest version, sends the batch again, and forgets the old version.
Its caller notices nothing, unless an earlier attempt is in doubt. Then the call ends with `OutcomeUnknown`, and the batch can be sent again with its key. No format or protocol has changed.

**Tests.** Both tests in `tests/backup/test_late_sender.py` were seen to fail without the fix. The script passes. `nothing_is_done_as_of_a_version_that_the_cluster_has_not_reached`, in `crates/fuzz/tests/hostile/senders.rs`,
covers each kind of call. `a_version_is_unlearned_if_the_cluster_lacks_it_but_not_if_a_gateway_merely_lags`, in `crates/client/src/session.rs`, guards against a false refusal.

**Cost.** A gateway that lags behind a sender reads the ledger once more. The hostile tests made their first batch as of version 1, when there was only version 0, and now name that.

**What remained, and was mended later.** The sender's first batch after the restore [was still not fenced if it was held up for long enough](late_batch_outwaits_a_restore.md).
