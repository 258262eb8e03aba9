# A slice of a catalog is doubted again for its RA's description

Open. No answer is wrong. **Found by** [an independent check](../0791-what-users-put-in-and-get-out.md).

**How it shows.** An RA with no unit is described as "converted from hours". Its values reach 100, so it is stored. A result with only RAs under 24 is then refused as a side of a match, whether it is passed, saved or written.

**Cause.** The description is stored, and the verdict on the values is not.

**A likely fix.** Give a stored position the unit `deg` in every result. That changes the schemas of results, and how later parts are judged, so it needs a check of its own.

**Test.** [`slice_of_a_described_catalog_is_doubted_again.py`](../../tests/known_issues/slice_of_a_described_catalog_is_doubted_again.py).
