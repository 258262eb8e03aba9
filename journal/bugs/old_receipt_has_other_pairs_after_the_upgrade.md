# A receipt of release 0.5 had other pairs after the upgrade

**Found by** an independent tester.

**How it showed.** A visit had been matched with `right.mag <> 99`. Sent again, it got the same version with other pairs.

**Cause.** The ledger keeps a receipt's conditions as text, and release 0.6 changed how those treat NaNs and 32-bit floats.

**Fix.** Such a table is now left unread, and reading it says why and what to ask instead (`query/src/old_receipts.rs`). That is so if the batch has no time, as those of release 0.5 and earlier have not, and its condition has floats other than positions and separations. To give the old pairs would need the old compiler on every node.

**Test.** `tests/upgrade/test_old_receipts.py` opens a store that release 0.5 wrote.

**Cost.** An old table is refused even if today's rules would give the same pairs, for that cannot be known.

**A wrong guess.** I took every batch with no time for an old one. The gateway's tests have clusters that never hear the time, and nine of them failed. A ledger of level 2 that has heard no time is now taken for a new one.

**Still open.** The ledger does not note which release answered a receipt. A later change to what a condition means will again change the pairs of the receipts that it touches.
