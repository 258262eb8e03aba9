# One read-only disk failed calls that other machines could have answered

**Found by** the independent search of commit 5aa71dc.

**How it showed.** A file system often turns read-only after a disk error. In `read_only_disk_fails_calls.py`, with one such node
among ten, every large save and every wide match failed with `Denied`. With one such gateway among three, a third of the large uploads did.
A gateway whose folder had been deleted gave `InvalidInput`. `health` passed throughout. That broke P22 and P60 of [the promises](../../tests/promises.md).

**The cause.** The system's refusal became `Denied`, which suits a file that the user named. That error is final, so no other machine was asked.

**The fix.** In a node or a gateway, a failure to write its own disk is now always `Unavailable` (`unwritable`, in
`crates/store/src/watchdog.rs`). An embedded store's folder is its caller's own, so its errors are as they were.
A refused write also makes the disk faulty, by [the rule for stuck disks](save_waits_for_one_stuck_disk.md): callers ask other servers first, and `health`
fails and names it. Each server tries to make a file every two seconds, so that this is found before a call needs the disk. A gateway makes its folder again, as a node does.

**The tests.** In `tests/cluster/test_faulty_disks.py`, `test_saves_go_on_beside_a_read_only_node_and_health_names_it` and
`test_uploads_go_on_beside_a_read_only_gateway_and_health_names_it` fail on `5aa71dc` with `Denied`, and `test_a_gateway_makes_its_folder_again` with `InvalidInput`.

**The cost.** `health --check` fails for as long as a disk is read-only. The node's copies can still be read, so they still count, and they are moved only when it is drained.

**Independent check.** The script passes: none of its 14 calls failed, and `health` did not pass. The three tests pass too. Repair, merging and draining beside such a node were only read, and no fault was found.
