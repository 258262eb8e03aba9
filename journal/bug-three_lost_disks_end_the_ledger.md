# With three of the ledger's disks lost, it waits for ever though two current copies run

**This is open.** It is beyond what is [promised](../docs/guarantees.md#the-ledger), which is two disks.

**How it shows.** In `three_lost_disks_end_the_ledger`, three members come back on empty folders while the other two keep running.
They wait for "a quorum of sound disks", even when all three are named in `--presume-lost`. The cluster answers nothing, though every row is on its nodes.

**Cause.** A returning member copies the ledger only after a quorum has committed a write without it, and two members are no quorum.

**Why it was not fixed.** It cannot be cured automatically. A write is acknowledged once any three members have it, so it may have been on just the
three that were lost, and nothing can show that the other two are current. To resume could then undo a receipt or a retraction without a word.
An operator could accept that risk. But that needs a new way to make a member's files without the write that tells their term, and a mistake there could
lose entries within the promised faults. That was not tried.

**Until then.** [Restore a back-up](../docs/backup.md) into a new cluster.

**Its test** is [`three_lost_disks_end_the_ledger.py`](../tests/known_issues/three_lost_disks_end_the_ledger.py), which is expected to fail.
