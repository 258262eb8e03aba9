# A large receipt never crossed a slow line

**Found by** an independent tester of the cluster's core.

**How it showed.** On a steady line of 2.5 Mbit/s, the gateway ended a receipt of 40 MB because its sender had "stopped reading". The sender asked again until its timeout.

**Cause.** A reader must take each piece within 30 s. A query's replies are cut to 1 MiB, but a receipt's pieces had up to 16.

**Fix.** They are cut by the same code.

**Test.** `a_sender_that_reads_its_pairs_slowly_and_steadily_gets_them_all` in `crates/cluster/tests/mishaps/stalls.rs`.

**Cost.** A receipt of over 1 MiB comes in more messages.
