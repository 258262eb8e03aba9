# A gateway and a node that shared a machine of 4 GiB could together outgrow it

**Found by** a developer or a checker (the record does not say which).

**How it showed.** Three users sent the largest things allowed to every entrance. A gateway, a node and a member of the ledger together reached 4,948 MiB.

**Cause.** Each process had [a budget](slow_readers_kill_gateway.md) of 4 GiB, and knew nothing of its neighbours.

**Fix.** Ten times a second, and fifty while memory is tight, a server asks Linux what the machine has left, and its budget shrinks to that (`look_at_the_machine`, in `store/budget.rs`).
So that another large program cannot stop it altogether, a server may always hold 512 MiB and still take queries. The same flood now reaches about 3,000 MiB.

**Tests.** The script became `test_a_gateway_a_node_and_the_ledger_fit_one_machine_of_4_gib`, in `tests/sharing/test_small_machine.py`, which was seen to fail without the fix.
Its machine is not real: a preloaded library makes `/proc/meminfo` report 3,700 MiB less what the three processes have. A second test there leaves the servers nothing at all.

**Cost.** Availability: on a machine with under 1 GiB left, a server that holds over 512 MiB refuses queries as `overloaded`, whoever has taken the rest. The limit of a container is not heeded.

**Independent check.** On the same pretended machine, eight visits of 400,000 rows and nine queries were sent at once to a catalog of four million. All were answered, with 3,700 MiB and with none.
During the flood, 39 more such visits each took under a second. The test passed five times, with peaks of 2,894 to 3,148 MiB, always on a busy machine. No real machine of 4 GiB was tried.
