# Other senders can wait longer than one attempt of a slow gateway

**Found by** a developer, whose test failed in 4 of 40 runs.

**How it shows.** While a slow gateway has its turn for `associate`, other senders in that field sometimes wait longer than it needs: 8 s beside an attempt of 5 s. The turn's limit of 30 s holds.

**Cause.** The gateway began its turn from the state that it last knew, which could lack a rival's commit. So it lost its first attempt.

**Fix.** It reads the latest state first.

**Test.** One in [`crates/cluster/tests/mishaps/objects.rs`](../../crates/gateway/tests/mishaps/objects.rs), which has since passed 60 of 60 runs.
