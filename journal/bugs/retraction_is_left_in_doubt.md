# A retraction ended as `OutcomeUnknown`, with nearly all of its timeout left

**Found by** the independent audit.

**How it showed.** In a night with drops, the retraction of an unfinished load had one attempt in doubt. The next was told that "there was no catalog 'tmp0' at version N",
and the call ended as `OutcomeUnknown` after 0.8 of its 30 seconds. A retraction that a drop has overtaken is promised `NotFound`.

**Cause.** There were two. The ledger did not know a repeated retraction of an unfinished load, so an attempt was `NotFound` even when an earlier one had landed.
And so the client could not take `NotFound` for a verdict on its earlier attempts, even for a whole batch.

**Fix.** Such a repeat is given the version at which the load was given up, which the ledger already kept. `NotFound` now holds for every attempt, and the client passes it on.
One doubt remains, and is true: if the catalog has been dropped and has also expired, the ledger cannot tell which came first. It then says so, and the call ends.

**Test.** `a_retraction_in_doubt_is_settled_by_its_next_attempt_unless_all_is_forgotten`, in `crates/client/src/session.rs`.

**Cost.** None. These entries changed nothing before either, so old logs build the same state.

**Independent check.** By reading, `NotFound` does hold for every attempt: whatever an earlier one did is still on record, unless its catalog is forgotten, and that case has its own answer.
But `NotFound` was also given for [a load that had just become whole](retraction_misses_a_load_that_becomes_whole.md), which a race showed, and which is now fixed.
