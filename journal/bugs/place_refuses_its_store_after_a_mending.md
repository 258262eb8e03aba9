# A place refused its store once damage had lost the ledger's writers

**Found by** an independent tester of the operator's tools.

**How it showed.** A served store lost the first page of its ledger. If it was mended, its place for back-ups then refused it as another store. If it could not be, the back-up that the message advises failed there.
Both needed a change that back-ups cannot compare, such as a new quota.

**Cause.** The place then asks whether the store has had the last back-up's entry. The log said no, or failed, when the truth was that it no longer knew.

**Fix.** It now says that it does not know, and a mending marks the entries whose writers it has lost. The place then compares digests and last batches, as it does for a back-up that has no mark.

**Test.** `test_a_ledger_that_has_lost_its_writers_keeps_its_place_and_takes_no_copys`, in `tests/embedded/test_mending.py`.

**Cost.** For that one back-up, the place has [only the weaker check](place_with_no_mark_goes_by_names.md).

**Independent check.** After each of a served ledger's six pages was zeroed in turn, with quotas changed since the last back-up, the place took the mended store and refused a diverged copy.
