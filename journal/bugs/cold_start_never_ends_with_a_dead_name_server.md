# A cold start never ended while the first name server was down

**Found by** an independent tester of the ledger.

**How it showed.** Each look-up took five seconds and then succeeded. All five members answered, and yet no epoch began.

**The cause.** A member that is asked to vouch for another connects again if it has no answer in two seconds. That also cancelled a connection which was still being made, so one that needed five seconds never opened.

**The fix.** Only an open connection is closed for that. One that is still being made looks the name up anyway.

**The test.** `an_epoch_begins_though_one_members_connections_take_five_seconds_to_open`, in `crates/launcher/tests/ledger_members/slow_links.rs`.

**The cost.** None.

**Independent check.** An independent tester silenced two name servers of three, and started the members at least three seconds apart. The cluster took a batch 8 s after the last had started.
