# A failed restore multiplies the next one's copies in margins

**This is open.** It has not been fixed yet.

**Found by** an independent tester of the operator's tools.

**How it shows.** The restore of a crowded catalog fails for a missing file. An older back-up, with a margin of 60", is then restored to the same cluster. Its 90 rows get over 4,000 copies in margins.

**Cause.** `place` in `cluster/src/gateway/admin/restore.rs` splits the tiling for good before any segment has come. And a restored catalog's margin, unlike a new one's, is never compared with the cells that there are.

**Test.** [`failed_restore_blows_up_the_next_ones_margins.py`](../tests/known_issues/failed_restore_blows_up_the_next_ones_margins.py), which is expected to fail.
