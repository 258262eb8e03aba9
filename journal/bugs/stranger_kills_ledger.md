# One TLS handshake with no credentials killed a member of the ledger

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `stranger_kills_ledger` shows either port of a member a chain of certificates with a key of no known
kind.

**The cause.** Debian's etcd was built with Go 1.19.8, which panics on such a chain (CVE-2024-24783). It also waits for
a handshake for ever.

**The fix.** A second process, the front in `ledger_member/front.rs`, holds both ports, checks certificates with rustls
behind the usual gate, and relays verified callers. etcd listens on Unix sockets whose names are deleted once the front
has them open. The member's own process is still etcd, so pausing and killing it work as before, and either process ends
with the other.

etcd also checked the certificate of a member that *it* called, so someone who took over a member's address could crash
the others. etcd does heed `HTTPS_PROXY`, so those calls now go out through the front too. Go uses no proxy for loopback,
which leaves [a known issue](impostor_on_loopback_kills_ledger.md) for clusters on one machine.

**The test.** `test_a_certificate_whose_key_is_of_no_known_kind_does_not_reach_the_ledger` and
`test_a_member_of_the_ledger_ends_with_its_front_and_can_be_started_again` in `tests/sharing/test_gate.py`. The list of
listening sockets in `crates/cli/tests/cluster/ports.rs` now allows a Unix socket, if its name is gone.
The calls that go out are tested by `whoever_takes_a_members_address_cannot_crash_the_others` in
`crates/launcher/tests/ledger_members/front.rs`. Without that part of the fix, the other members panicked.

**The cost.** One more process for each member, and one more hop and encryption for each message to it. A member needs a
temporary folder while it starts. Disks and addresses are unchanged. Between machines a message passes two fronts, and a new
connection takes three handshakes in place of one, so members that are starved of processor time take longer to find one another.

**Independent check.** The script passes. A cluster that 5aa71dc had made came up with its data, secrets and tokens. A member and its
front both ended at SIGTERM, and the member could be started again. The check found [a race](member_dies_as_it_starts.md) that
killed a starting member, and [a flood](greetings_hold_up_the_ledger.md) that held the ledger up. The test of this bug wanted a TLS
alert, which a reset can overtake. It now wants a finished handshake, then a refusal of either kind, and a member that still serves.

The test with an impostor first had five members, and timed out on a starved machine. It now has three. An independent check found that it had then also lost
its last steps, in which the survivors commit and the real member comes back, and those were restored.
