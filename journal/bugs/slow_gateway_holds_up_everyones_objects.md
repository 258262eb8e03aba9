# A slow gateway held up everyone's objects

**Found by** an independent tester of healing.

**How it showed.** One gateway had a link of 10 Mbit/s, and was then killed. Batches with `associate` in the same field stood still on sound gateways for half a minute.

**Cause.** A group that had lost twice took a turn in the ledger, and set its length to four of its own attempts, with no upper bound.

**Fix.** A turn lasts for at most 4 s, and 1.5 s more for each 100,000 rows. A group that twice loses an attempt which was longer than that is refused as `Unavailable`, so that its client tries another gateway. The bound alone would have left it starving.

**Test.** `a_gateway_with_a_slow_link_holds_up_others_only_briefly_and_sends_its_caller_elsewhere` in `crates/cluster/tests/mishaps/objects.rs` failed before the fix.

**Cost.** A batch that is that slow on every gateway is not stored for as long as other senders keep founding objects in its field. It used to be stored while they all waited.

**Independent check.** The other sender had no failures. But a visit of 120,000 rows whose only gateway has 10 Mbit/s now runs out its timeout, where 5727d02d stored it in 22 s.
