# With one member of the ledger gone, a loss of power leaves the cluster down until a person acts

**This bug is open.** No fix has been tried yet. It breaks P65 of [the promises](../docs/promises.md).

**How it shows.** The script `lost_machine_stops_a_cold_start` showed it. One of the ledger's five members was gone for
good. Then the power failed, or two other members restarted together. The cluster stayed down, though four members ran
on sound disks. Nothing was lost: it answered again as soon as an empty replacement was started.

**The likely cause.** A cold start waits for all five members on purpose. An old disk looks like a good one, so if two
of the four were old, the absent member might hold the last copy of a write. Resuming with four would weaken the promise
that no entry is lost (P24), so a fix must not do that by default.

**Until it is fixed.** Start a replacement on an empty folder, or use `--presume-lost`, as [the page on
clusters](../docs/cluster.md#when-members-of-the-ledger-return) says.

**Its test** is [`lost_machine_stops_a_cold_start.py`](../tests/known_issues/lost_machine_stops_a_cold_start.py), which is expected to fail.
