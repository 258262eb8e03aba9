# A returning member keeps to a slow source

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix that caused it](bug-gateway_on_a_slow_link_never_catches_up.md).

**How it shows.** With one link of 0.2 Mbit/s and three quick ones, a member takes over two minutes to copy 3 MB. Under `5727d02d` it voted after six seconds.

**Cause.** `Member::ask` in `consensus/src/member/waiting.rs` waits for a page as long as any byte moves, and never tries another source beside it.

**Test.** [`returning_member_clings_to_a_slow_source.py`](../tests/known_issues/returning_member_clings_to_a_slow_source.py), which is expected to fail.
