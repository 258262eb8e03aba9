# A gateway on a slow link never caught up

**Found by** an independent tester of the ledger.

**How it showed.** Over 5 Mbit/s, a gateway moved ten times the ledger's 3 MB in a minute, and still refused every call.

**The cause.** It took an answer that was on its way for silence. So it asked all five members for the same page, gave up after five seconds, and began again behind those answers.
A member's copy of the log had the same deadline. A connection was also closed as dead if one frame took over four seconds, because its pings waited behind that frame.

**The fix.** A link notes when a slow frame makes progress. A member says the same of a slow request, in a ping that 5727d02d ignores. While there is progress, no deadline ends the call and no copy is sent.
It may be only one member's link that is slow, so one request in ten seconds still goes to three members, and the first to answer gets the next.

**The test.** `a_gateway_reads_and_appends_over_a_slow_line` and `a_member_copies_the_log_over_a_slow_line`, in `crates/launcher/tests/ledger_members/slow_links.rs`.

**The cost.** A gateway waits up to a second, and not a tenth of one, before it leaves a member that fell silent just after a slow frame.

**Independent check.** An independent tester started a gateway behind a link of 1 Mbit/s with a delay of 0.1 s, while another gateway committed up to ten batches a second. It took a batch after 96 s. It had then received 12 MB, for a ledger that began with 3 MB, so it catches up but still moves several times what it needs.
