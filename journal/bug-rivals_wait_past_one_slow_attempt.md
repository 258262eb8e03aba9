# Other senders can wait longer than one attempt of a slow gateway

**This is open.** **Found by** a developer, whose test failed in 4 of 40 runs.

**How it shows.** While a slow gateway has its turn for `associate`, other senders in that field sometimes wait longer than it needs: 8 s beside an attempt of 5 s. The turn's limit of 30 s holds.

**Cause.** It is not known. The gateway may lose its first attempt to a rival that began at the same instant. The test was split: the promised limit is checked in every run, and this tighter one only on request.

**Test.** One in [`crates/cluster/tests/mishaps/objects.rs`](../crates/cluster/tests/mishaps/objects.rs), which is expected to fail.
