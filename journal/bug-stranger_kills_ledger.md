# One TLS handshake with no credentials killed a member of the ledger

**How it showed.** `stranger_kills_ledger` shows either port of a member a chain of certificates with a key of no known
kind.

**The cause.** Debian's etcd was built with Go 1.19.8, which panics on such a chain (CVE-2024-24783). It also waits for
a handshake for ever.

**The fix.** A second process, the front in `ledger_member/front.rs`, holds both ports, checks certificates with rustls
behind the usual gate, and relays verified callers. etcd listens on Unix sockets whose names are deleted once the front
has them open. The member's own process is still etcd, so pausing and killing it work as before, and either process ends
with the other.

One way to that panic remains. etcd still checks the certificate of a member that *it* calls, so someone who takes over
a member's address can crash the others. etcd has no setting that would send those calls through the front, so that
needs an etcd built with a newer Go.

**The test.** `test_a_certificate_whose_key_is_of_no_known_kind_does_not_reach_the_ledger` and
`test_a_member_of_the_ledger_ends_with_its_front_and_can_be_started_again` in `tests/sharing/test_gate.py`. The list of
listening sockets in `crates/cli/tests/cluster/ports.rs` now allows a Unix socket, if its name is gone.

**The cost.** One more process for each member, and one more hop and encryption for each message to it. A member needs a
temporary folder while it starts. Disks and addresses are unchanged.
