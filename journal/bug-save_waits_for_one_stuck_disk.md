# A save waits a whole minute for one node whose disk stands still

**This bug is open.** No fix has been tried yet. It breaks P60 of [the promises](../docs/promises.md).

**How it shows.** The script `save_waits_for_one_stuck_disk` showed it. One node of ten could not sync its disk, and
nothing else was wrong. Batches and queries went on, but a save that usually took about a second ended in
`OutcomeUnknown` at its timeout of 60 s, every time.

**The likely cause.** A gateway waits up to 60 s for a piece of a save from a node that still answers pings
(`SAVING_PATIENCE`, in `crates/cluster/src/gateway/save.rs`). Being overdue never makes a node suspect, so the next save
asks the same node again.

**Until it is fixed.** Stop the node whose disk is stuck, and save the same result again.

**Its test** is [`save_waits_for_one_stuck_disk.py`](../tests/known_issues/save_waits_for_one_stuck_disk.py), which is expected to fail.
