# An idle sender's bad batch was `OutcomeUnknown`

**Found by** an independent tester of the fixes to writes.

**How it showed.** A bad batch met a slow gateway, on a connection that had last written before the gateways restarted.

**Cause.** A batch is sent as of the version that its connection last heard of, which may be older than [the record of calls](../0520-settling-a-call.md).

**Fix.** Once the call is closed, the gateway then looks at the batch's key. If that has not been used since, and no drop hides it, the call stored nothing.

**Test.** `a_call_from_before_the_record_is_settled_by_its_key_unless_that_came_since`, in `crates/cluster/tests/mishaps/overtaken.rs`.

**Cost.** One look-up of a key.
