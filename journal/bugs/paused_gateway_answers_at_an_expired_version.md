# A gateway that had been paused answered at an expired version

**Found by** an independent tester of the ledger.

**How it showed.** A gateway was paused while a batch was retracted and its versions expired. On resuming it gave the retracted rows.

**Cause.** An answer from the ledger that had lain in the socket made the old state count as recent, and a query at an old version was planned on any recent state.

**Fix.** [Every query is planned on the latest state](acknowledged_key_is_unknown_at_an_old_version.md), so no answer depends on how old a state seems to be.

**Test.** `a_version_that_has_just_expired_is_not_answered`, in `crates/cluster/tests/mishaps/behind.rs`.

**Cost.** That of the other entry.

**Independent check.** A developer who did not write the fix asked a running gateway for SQL at a version that had just expired. All ten tries were `NotFound`. No gateway was paused.

**Independent check.** A tester sent SQL, a match, a group, a save and the reading of a held result at an expired version to a paused gateway, which was then resumed. All 30 calls got NotFound.
