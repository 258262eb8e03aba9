# Retractions stay in every gateway's memory for ever

**This is open.** It has not been fixed yet.

**Found by** a developer, who [listed what grows with age](0213-what-grows-with-age.md). An independent tester of healing measured it.

**How it shows.** After 30,000 replacements whose old versions have all expired, a new gateway has allocated about 150 bytes more for each.

**Cause.** `expire` trims neither `retracted` nor `withdrawn`, in `ledger/src/catalog.rs`.

**Test.** [`retractions_grow_for_ever.py`](../tests/known_issues/retractions_grow_for_ever.py), which is expected to fail.

**What a fix needs.** They cannot simply be trimmed. A batch that is sent again must be told that it was retracted, and at which version, for as long as its catalog lives, and only `retracted` knows that.
It would have to move into a third kind of key file, since a batch's record is filed before its retraction comes. The digests, the counts of rows and the comparison of back-ups are made from it too.
A dropped name is kept so that no late attempt can bring its catalog back, and an attempt has no limit on its age.
