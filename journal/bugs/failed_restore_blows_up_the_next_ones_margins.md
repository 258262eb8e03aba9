# A failed restore multiplied the next one's copies in margins

**Found by** an independent tester of the operator's tools.

**How it showed.** The restore of a crowded catalog failed for a missing file. An older back-up, with a margin of 60", was then restored to the same cluster. Its 90 rows got over 4,000 copies in margins.

**Cause.** A restore splits the tiling for good before any segment has come. And a restored catalog's margin, unlike a new one's, was never compared with the cells that there were.

**Fix.** A restore is held to the limit of a new catalog, whose margin is at most a quarter of the smallest cell, unless its own cells are as small. Past that it is refused at once, and asks for a new cluster (`check_margins_fit` in `cluster/src/gateway/admin/restore.rs`). The cluster is empty, so that loses nothing.

To join the cells again was rejected: every gateway, and any restore or load that is still under way, relies on their only ever splitting.

**Test.** `tests/backup/test_failed_restores.py`.

**Cost.** None for any other restore.
