# A visit whose attempt took most of a turn was never stored

**Found by** an independent tester of the cluster's core. It was a regression of [the bound on turns](../0610-a-long-turn-for-a-batch-that-comes-back.md).

**How it showed.** A visit of 70,000 rows with `associate` went through a gateway of 10 Mbit/s, beside eight small senders. It was neither stored nor sent away in 90 s, and held them up for four seconds again and again.

**Cause.** The first attempt of each turn lost to a rival that was already under way, and the turn ended during the second. No single attempt was longer than a turn, so none counted as an overrun.

**Fix.** Any group whose attempt has taken over half a second first lets the rivals finish, as a batch that has come back did already. And a whole turn that ends in defeat counts as an overrun, whatever the reason.
We first thought of counting every attempt of over half a turn. That would have refused an embedded store's slow batch before it had ever queued.

**Test.** `a_batch_whose_attempt_takes_most_of_a_turn_is_stored_beside_a_rival_that_never_rests` in `crates/cluster/tests/mishaps/objects.rs`.

**Cost.** Half a second for such a group and its rivals, once it has had to queue.
