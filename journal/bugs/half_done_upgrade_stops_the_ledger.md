# On loopback, a ledger whose upgrade was half done did not survive a restart

**Found by** an independent check of another fix.

**How it showed.** It has no script, and was noted by the check of [the aliases](impostor_on_loopback_kills_ledger.md). It was then tried on a cluster of 5aa71dc, of which one member was given the new build.
An old member that was restarted never came back. After a cold start the ledger stayed down, until three members had the new build. No acknowledged batch was lost.

**The cause.** The first new member gave all five their aliases. An old build can neither call an alias nor recognise itself under one.

**The fix.** Unless it has just founded the ledger, a member changes no address until it has seen a front at every member's port. Its log says whom it is waiting for. The code is `wait_for_fronts`, in `ledger_member/alias.rs`.

**The test** is `a_ledger_that_is_being_upgraded_gets_no_alias_until_every_member_has_a_front`, in `crates/launcher/tests/ledger_members/front.rs`. It has no old build, so a member that is down stands in for one. It failed with the fix taken out.
The trial with 5aa71dc was made again. With one member upgraded, an old one restarted, all started cold, and the new one was stopped and even put back to the old build.
Then all five were upgraded in turn, and the aliases appeared after the last. All twelve batches between those steps were acknowledged, and were there at the end.

**The cost.** An upgraded ledger on loopback is protected from an impostor only once all its members have run the new build.

**Independent check.** It was only read. A front is known by its first reply, which has no certificate. So whoever takes the port of an old member that is down could have the aliases given too early.
That would keep the old member out until it is upgraded, as before the fix, and would lose nothing.
