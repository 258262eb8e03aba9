# The millionth merge ended merging for good

**Found by** an independent tester.

**How it showed.** After a million merged objects in its whole life, a catalog refused every further merge, even when all those versions had expired.

**Cause.** Readers correct detections by a list in the ledger, which never shrank, because no rewrite applied it.

**Fix.** From level 2 on, once 250,000 merges have expired, the ledger marks all up to that version as due. Every rewrite of the catalog then applies those, and the steward rewrites the segments that nothing else would. When none lacks them, the ledger forgets them. Each segment says how far it has been corrected, so no merge is applied twice.

**Test.** `test_expired_merges_are_written_into_the_detections_and_make_room_for_more` fills the list, with an id that is seeded again, and checks the detections at two versions afterwards.

**Cost.** A catalog's older segments are rewritten once for every 250,000 merges. Each errand for that carries the list once. The limit of a million stays for merges that have not expired.

**Another way** was to read the progress from the mark in a segment's name, which needs no new field. But a restore renames the segments, and a merge that is applied twice is wrong if an id has been seeded again.
