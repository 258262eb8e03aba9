# Expiry beside many retractions stopped all visits

**Found by** an independent tester of the cluster's core. It was a regression of [packing the retractions](retractions_grow_for_ever.md).

**How it showed.** Each time that old versions expired, every gateway stopped applying the ledger: for 0.6 to 0.8 s with 300,000 later retractions, and 3 to 5.5 s with a million. A query at an old version paid as much.

**Cause.** To find what had been retracted by a version, each later retraction was taken out of a packed map by itself, which writes up to three blocks again.

**Fix.** If more than one retraction in 128 came later, the answer is made anew in one pass over those that came earlier.

**Test.** The answers are the same either way, which `crates/ledger/src/stretches.rs` tests. The gain is one of speed, so only the tester's script shows it. With 300,000 retractions, the slowest of 454 visits now waited 0.05 s.

**Cost.** The pause still grows with a catalog's retractions, by what it takes to read them once.
