# A large entry waits on one slow link to the leader

**Found by** an independent tester of [the fix that caused it](gateway_on_a_slow_link_never_catches_up.md).

**How it showed.** Over a link of 2 Mbit/s, about one in seven entries of 1.5 MB takes 5 to 7 s. Under `5727d02d` none took over 0.7 s. The script does not always show it: in four later runs, no entry was slow.

**Cause.** By our reading of the code, `look_for_the_leader` in `consensus/src/client/mod.rs` goes back to the slow link, because a small status is prompt there. `RACE_EVERY` in `client/asking.rs` then forbids a copy over another link.

**Fix.** Races are rationed so that they do not burden a line which all the links share. A race that another member wins over a quick link has burdened none, so it no longer counts.
A request that was denied a race asks again every 100 ms.

**Test.** `no_request_waits_for_a_slow_link_beside_a_quick_one` in `crates/consensus/src/client/asking.rs`. Without the fix, seven of its eight requests waited for the slow link.
The test beside it shows that only one request is repeated if all the links are slow.

**Cost.** While one link is slow, a large entry may be sent twice.
