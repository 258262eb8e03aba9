# Spare copies go while two machines contest a name

**Found by** `tests/cluster/test_stale_names.py`, which failed once on a crowded machine. Played sixteen at a time, 4 of 16 runs failed, and 2 of 16 on the build before.

**How it shows.** Three nodes are replaced under their host names within seconds, each after `health --check` has passed, while the steward's machine still has the old addresses. Forty segments are then only on the three old machines, and are unreachable for good.

**Cause.** [The old and the new machine change places twice](gateway_with_a_stale_name_undoes_a_replacement.md) before the new one stays. Repair had rightly put copies on stand-ins. But while two old disks were back, the steward found its segments on their own nodes again, and let those copies go.

**Fix.** No copy is let go on the strength of a disk that has been back for less than `--repair-after`.

**Cost.** After a node has started without its mount and then with it, the stand-ins keep their copies for two minutes more.

**Test.** `no_copy_goes_for_a_disk_that_has_only_just_come_back`, in the steward's plans.
