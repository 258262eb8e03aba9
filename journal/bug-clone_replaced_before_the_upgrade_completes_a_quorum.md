# A clone that was replaced before the upgrade still completes a quorum in a cold start

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix for replaced clones](bug-replaced_clone_completes_a_cold_quorum.md).

**How it shows.** A member is replaced under `5727d02d`, and all are upgraded. It and two others acknowledge a batch. Those two lose their disks, and the old machine answers in the cold start. The ledger goes on by itself without the batch. That takes three bad disks, which is one more than it promises to survive, but it does promise to wait for a person then.

**Cause.** That commit's labels are read with `is_last_turn` false, in `consensus/src/files/format.rs`. `is_outdated_in` then passes the disk, however many turns it has missed.

**Test.** [`clone_replaced_before_the_upgrade_completes_a_quorum.py`](../tests/known_issues/clone_replaced_before_the_upgrade_completes_a_quorum.py), which is expected to fail.
