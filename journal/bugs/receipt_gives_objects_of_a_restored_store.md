# A held receipt gave another batch's objects

**Found by** an independent tester of the operator's tools.

**How it showed.** An older back-up was restored, and other rows got the receipt's key and version. Its `objects` were then those of the other rows.

**Cause.** Objects that are read later were checked by the version's number, and not by its digest as pairs are.

**Fix.** A receipt with objects carries the digest, and one check serves both. Once the version has expired there is no digest, and only the version and the number of rows are compared.

**Test.** `test_a_receipt_does_not_read_its_objects_from_a_store_that_has_other_rows`, in `tests/backup/test_held_results.py`.

**Cost.** A receipt with objects and no matches now needs a digest too.

**Independent check.** A tester served copies that had the same batch with another radius of association or other earlier rows, and the held receipt was refused. Once the copy had expired that version it gave the copy's objects, which is the limit that the fix states.
