# The systemd unit never restarted a member of the ledger that had crashed

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `unit_never_restarts_a_crashed_ledger.py` made etcd fault. It exited with 2, which the unit exempted from restarts.

**The cause.** Skyweave exits with 2 for a mistake in its options. But a member becomes etcd, and any Go program that crashes exits with 2.

**The fix.** The unit restarts after every exit. Install it again to get the change.

**The test.** `test_the_systemd_unit_restarts_a_member_however_etcd_exits`, in `tests/documents/test_pages.py`. It reads the unit, and does not run systemd.

**The cost.** A process with a mistake in its options says so every second, where it used to stop.

**Independent check.** The script was changed to read the members' addresses from etcd's `--advertise` flags, since etcd now listens on sockets in its folder. It passes. Like the test, it reads the unit and does not run systemd.
