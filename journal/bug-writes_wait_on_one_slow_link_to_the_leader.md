# A large entry waits on one slow link to the leader

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix that caused it](bug-gateway_on_a_slow_link_never_catches_up.md).

**How it shows.** Over a link of 2 Mbit/s, about one in seven entries of 1.5 MB takes 5 to 7 s. Under `5727d02d` none took over 0.7 s. The script does not always show it: in four later runs, no entry was slow.

**Cause.** By our reading of the code, `look_for_the_leader` in `consensus/src/client/mod.rs` goes back to the slow link, because a small status is prompt there. `RACE_EVERY` in `client/asking.rs` then forbids a copy over another link.

**Test.** [`writes_wait_on_one_slow_link_to_the_leader.py`](../tests/known_issues/writes_wait_on_one_slow_link_to_the_leader.py), which is expected to fail.
