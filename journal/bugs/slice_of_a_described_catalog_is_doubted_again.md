# A slice of a catalog was doubted again for its RA's description

No answer was wrong. **Found by** [an independent check](../0791-what-users-put-in-and-get-out.md).

**How it shows.** An RA with no unit is described as "converted from hours". Its values reach 100, so it is stored. A result with only RAs under 24 is then refused as a side of a match, whether it is passed, saved or written.

**Cause.** The description is stored, and the verdict on the values is not.

**Fix.** A new catalog records the unit `deg` for such a position, since its rows are taken only if they rule the other unit out. No other catalog's columns change, and each later batch is still judged by its own description and values.
A catalog that an earlier release made still needs `unit="deg"` for such a slice, or one batch that declares degrees.

**Test.** [`test_passed_on_remarks.py`](../../tests/files/test_passed_on_remarks.py).
