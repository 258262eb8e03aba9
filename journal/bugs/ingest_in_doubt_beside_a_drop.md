# An ingest in doubt beside a drop is not stored twice

**Found by** an independent tester, who read errors.md to mean that a gateway which has just started may store such a batch in the new catalog too.

**What happens.** It does not. A sender begins again at a later version only if the ledger shows that the dropped catalog never took its key.
A gateway that cannot tell refuses the attempt as overtaken, and says that the call is forgotten, so the call ends with `OutcomeUnknown`. To send the key again after that is a new call, for the new catalog.

**Change.** errors.md now says so.

**Test.** `a_gateway_that_has_just_started_never_lets_a_stored_call_begin_again_after_a_drop`, with and without an expiry.
