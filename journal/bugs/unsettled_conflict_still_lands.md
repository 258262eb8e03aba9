# A rename whose call could not be closed raised `Conflict`, and then landed

**Found by** an independent tester of the fixes to writes.

**How it showed.** The link failed again between the refusal and the settling.

**Cause.** The client still took any `Conflict` for a verdict on all attempts.

**Fix.** It does so only once the call is closed. Otherwise the call raises `OutcomeUnknown`.

**Test.** `a_conflict_leaves_a_doubt_until_the_call_is_closed`, in `crates/client/src/doubt.rs`.

**Cost.** None.
