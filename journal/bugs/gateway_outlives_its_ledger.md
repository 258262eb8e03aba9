# A gateway that outlived its ledger acknowledged rows that no cluster had

**Found by** an independent tester of operations.

**How it showed.** The script was `gateway_outlives_its_ledger`. The ledger was lost, and a back-up was restored into a new cluster with the same addresses and secrets.
One gateway was not restarted. Once the new ledger had grown past the old one's position, that gateway acknowledged a batch which only the old cluster had.
If the old nodes still ran, it also stored new batches on them and committed those to the new ledger, which spoiled the restored catalog.

**Cause.** A follower of the ledger compared only positions, and any log grows. So it applied the new ledger's entries to the old cluster's state.

**Fix.** A follower that has not heard from etcd for two seconds reads its own last entry again, before it reads on or writes (`ledger/src/ledger.rs`).
If that has been folded away, the checkpoint must be of the same cluster. Otherwise it refuses, and says to restart the gateway. A refusal does not count as hearing, so it lasts.
etcd's own id for a cluster would not do, because etcd derives it from the members' addresses.

**Test.** `a_follower_neither_reads_nor_writes_a_log_that_was_founded_in_the_place_of_its_own`, in `ledger/tests/logs/etcd_replaced.rs`. It tries logs that were folded and logs that were not, each replaced and left alone.

**Cost.** A few small reads after each silence of the ledger. A gateway that has fallen behind a fold reads the checkpoint twice. No format has changed.
The check goes by the gateway's clock, so it does not cover a machine that is restored with its memory, which is not promised.

**Independent check.** The script passes, and there was no false refusal in 130 s of pauses, restarts of the ledger and 13 folds, with 1,551 batches. A gateway that was paused while busy could still adopt the new ledger, [which has been mended](busy_gateway_outlives_its_ledger.md).
