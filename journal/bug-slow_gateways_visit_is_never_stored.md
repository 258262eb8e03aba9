# A large visit with `associate` is never stored through a slow gateway

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix that caused it](bug-slow_gateway_holds_up_everyones_objects.md).

**How it shows.** A visit of 120,000 rows, whose only gateway sends 10 Mbit/s, runs out its timeout while another sender works in its field. Commit `5727d02d` stored it in 22 s.

**Cause.** `cluster/src/gateway/write/turns.rs` bounds a gateway's turn even if the sender has no other gateway, and each attempt takes just longer than a turn may.

**Test.** [`slow_gateways_visit_is_never_stored.py`](../tests/known_issues/slow_gateways_visit_is_never_stored.py), which is expected to fail.
