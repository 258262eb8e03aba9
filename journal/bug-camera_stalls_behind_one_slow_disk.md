# A camera's visits wait behind one slow disk

**This is open.** It has not been fixed yet.

**Found by** [a trial of the camera under faults](0412-the-camera-under-faults.md). An independent tester of healing wrote the script.

**How it shows.** Visits of about a megabyte come once a second. With one node whose syncs take 4 s, some wait for over 2 s, though other nodes are idle.

**Cause.** `Patience::storing` in `protocol/src/peer.rs` gives a holder two more seconds for each megabyte, once in the relay and once more when the gateway sends to each holder. That recurs whenever the node is no longer avoided.

**Test.** [`camera_stalls_behind_one_slow_disk.py`](../tests/known_issues/camera_stalls_behind_one_slow_disk.py), which is expected to fail.
