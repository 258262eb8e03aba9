# Retractions stay in every gateway's memory for ever

**This is open.** It has not been fixed yet.

**Found by** a developer, who [listed what grows with age](0213-what-grows-with-age.md). An independent tester of healing measured it.

**How it shows.** After 30,000 replacements whose old versions have all expired, a new gateway has allocated about 150 bytes more for each.

**Cause.** `expire` trims neither `retracted` nor `withdrawn`, in `ledger/src/catalog.rs`.

**Test.** [`retractions_grow_for_ever.py`](../tests/known_issues/retractions_grow_for_ever.py), which is expected to fail.
