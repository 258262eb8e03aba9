# On loopback, whoever took a dead member's port could crash the rest of the ledger

**Found by** a developer or a checker (the record does not say which).

**How it showed.** `impostor_on_loopback_kills_ledger` kills one member of a local cluster, listens at its peer port, and answers with
a chain that ends in a key of no known kind. The other four members panicked. Their disks were not harmed.

**The cause.** etcd checks that chain with a Go library that crashes on it (CVE-2024-24783). etcd's calls [go out through its front](stranger_kills_ledger.md),
as through a proxy, which mends this between machines. But Go never uses a proxy for a loopback address, and has no setting for that.

**The fix.** The ledger lists a member on loopback under an alias, `ledger.skyweave.internal:PORT`. Every member's certificate already has that name, Go sends it to the proxy,
and the front knows which address it stands for. The fronts change the list as soon as the ledger has a quorum, so one that was founded by an earlier build is mended too.
Only addresses change, and no member or vote. The launcher knows a member by either form, so an old disk is still recognised. The code is `ledger_member/alias.rs`.

**The test.** `whoever_takes_a_members_port_on_loopback_cannot_crash_the_others`, in `crates/launcher/tests/ledger_members/front.rs`. The script now ends with all four alive, after a thousand calls to the impostor.
A cluster that 5aa71dc had made came up with its rows and its aliases, and did so again with two disks wiped and one put back to its copy from before.

**What is left.** Until a new ledger has first had a quorum, or every member of an upgraded one has run this build, its members still call one another directly. So does a member for the moment in which it replays that part
of its log, which it stops keeping after about a thousand writes.

**The cost.** On loopback a message between members now passes two fronts and not one, as it does between machines. Eight of the members' tests, which
mostly start and restart members, took 88 s of processor time in place of 59, without counting the fronts' own. An earlier build cannot start a member of such a ledger.

**Independent check.** The five members of a running cluster of 5aa71dc were replaced by this build one at a time. Every ingest before and after each step succeeded, and so did a cold start.
But the first new member gave all five their aliases, which the old ones could not look up. [That has been mended](half_done_upgrade_stops_the_ledger.md).
The two tests with an impostor passed four times of four on an overloaded machine. No other impostor was tried.

**Independent check.** In a later one, the test failed with the aliases taken out, though it did so while it waited for them, before it met the impostor.
