# An older ledger deleted later batches if one listing failed

**Found by** an independent tester of the embedded store.

**How it showed.** An older copy was copied over a store, and listing `segments/last-entry` gave an error during the next opening. That opening succeeded, and deleted every later batch.

**Cause.** The witness took any error for an empty folder. It did the same with `segments/highest-position`.

**Fix.** Any error but the absence of either refuses the call, and names the path.

**Test.** `test_a_witness_that_cannot_be_read_does_not_vouch_for_an_older_ledger`, in `tests/embedded/test_evidence.py`.

**Cost.** The store is unavailable for as long as the error lasts.

**Independent check.** A tester made the listing fail while it was read, denied it, and put a file in the folder's place, and each opening was refused with nothing deleted. With the folder removed the store opened, and set the later batches aside without deleting them.
