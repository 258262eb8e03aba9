# A returning member keeps to a slow source

**Found by** an independent tester of [the fix that caused it](gateway_on_a_slow_link_never_catches_up.md).

**How it showed.** With one link of 0.2 Mbit/s and three quick ones, a member takes over two minutes to copy 3 MB. Under `5727d02d` it voted after six seconds.

**Cause.** `Member::ask` in `consensus/src/member/waiting.rs` waits for a page as long as any byte moves, and never tries another source beside it.

**Fix.** A page that is long in coming is asked of up to two other voters of the same epoch, and the first to bring it is the source from then on (`member/source.rs`).
The links may share one slow line. So the losers are cut off, and there is no other race unless the winner becomes much slower.

**Test.** `a_member_leaves_a_source_whose_link_alone_is_slow` in `crates/launcher/tests/ledger_members/slow_links.rs` failed without the fix. In the tester's scene, the member now votes after 2 s.

**Cost.** If all of a member's links share one slow line, its first page takes up to three times as long.
