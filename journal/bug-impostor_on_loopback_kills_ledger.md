# On loopback, whoever takes a dead member's port can crash the rest of the ledger

**This bug is open.**

**How it shows.** `impostor_on_loopback_kills_ledger` kills one member of a local cluster, listens at its peer port, and answers with
a chain that ends in a key of no known kind. The other four members panic. Their disks are not harmed.

**The cause.** etcd checks that chain with a Go library that crashes on it (CVE-2024-24783).

**What was tried.** etcd's calls now [go out through its front](bug-stranger_kills_ledger.md), as through a proxy, which mends this between
machines. But Go never uses a proxy for a loopback address, and has no setting for that. The rest needs an etcd that was built with a newer Go.

**Who meets it.** Only a cluster whose members name one another by loopback addresses, on a machine that has a hostile user.

**The test.** `tests/known_issues/impostor_on_loopback_kills_ledger.py`, which is expected to fail.
