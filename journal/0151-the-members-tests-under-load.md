# The members' tests on a crowded machine

Two tests of the members on etcd had failed by chance, so the new members' tests were run again and again, on a machine that eight builds were sharing.

| run | result |
|---|---|
| four at a time, at a load average above 2,000 | Two failed in an append. Their messages were not kept, so **the cause is not known**. An append gives up after five seconds |
| all at once on two cores, at a load of about 500 | Three failed, all in the first half minute |

Those three had two causes.

- **A start wrote too much.** Each member filled 8 MiB with zeros and synced them, which is 2.4 GB for 300 members on one disk. Their logs show six seconds for one file and one label,
  and two tests had calls that waited longer than five. A process now begins with a file of 128 KiB, and doubles the size of each up to 4 MiB. A start writes 384 KiB.
- **One test asked once who led,** and took "nobody" for a failure. A leader with a slow disk hands over, so that answer is right for a moment. It now waits for a leader, as the others do.

Three more races were found by reading. The harness deleted a folder file by file under a running member, and now renames it first. A sixth machine took a port from the kernel
that could be that of a member which was down. And a test paused two members while a third might still have been returning.

`a_read_only_disk_neither_blocks_a_cold_start_nor_asks_for_copies` is one of the two that failed on etcd, for a reason that nobody found. We see no race of its own in it now. The member
tries its disk before it answers anyone, so it is never taken for writable, and the two newer disks are never spoiled.

**What remains.** Nearly every test requires that each append succeeds, and an append waits five seconds. A disk or a machine that stalls for longer fails them.
