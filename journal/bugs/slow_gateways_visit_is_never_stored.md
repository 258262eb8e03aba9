# A large visit with `associate` is never stored through a slow gateway

**Found by** an independent tester of [the fix that caused it](slow_gateway_holds_up_everyones_objects.md).

**How it showed.** A visit of 120,000 rows, whose only gateway sends 10 Mbit/s, runs out its timeout while another sender works in its field. Commit `5727d02d` stored it in 22 s.

**Cause.** `cluster/src/gateway/write/turns.rs` bounds a gateway's turn even if the sender has no other gateway, and each attempt takes just longer than a turn may.

**Fix.** A batch that was sent away, and comes back to the same gateway, gets a turn of up to 30 s. [The decision](../0610-a-long-turn-for-a-batch-that-comes-back.md) has the options.
In the tester's scene, the visit is now stored in 21 s.

**Test.** `a_batch_whose_only_gateway_is_slow_is_stored_and_others_wait_for_one_turn` and the two tests after it, in `crates/cluster/tests/mishaps/objects.rs`, failed before the fix.

**Cost.** Other senders in that field wait for that one attempt. A turn adds an entry to the ledger each second. A batch whose attempt takes over 30 s is still refused while rivals keep founding objects there.
