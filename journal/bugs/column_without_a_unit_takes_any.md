# A column that began without a unit took janskys and then millijanskys

**How it showed.** The first batch had `flux` with no unit, the second 1 Jy, and the third 1000 mJy. The column had 1 and 1000.

**Cause.** Two units were compared only if both sides had one. The second batch's unit was dropped, so the third had nothing to clash with.
The same held for the parts of a load, and for the batches of a stream whose schema had no unit.

**Fix.** A unit is never dropped. A catalog's or a load's column takes the first that it is given, as a folder's already did, and older versions
stay without one. A stream's schema has been sent before its batches are seen, so a batch with a unit that the schema lacks is refused.

**Fields inside a struct or a list** had the same fault, for their metadata is not stored. Keeping it there would have given old catalogs and new batches different types.
So their units move up to the column's own metadata, under keys such as `unit.flux`, and the same two comparisons see them.

**The other choice.** To refuse the second batch was simpler, and was the first fix. But it stopped programs that had followed the documents, such as
one that sends a CSV file and then FITS files. It was replaced once [catalogs could change](../0106-catalogs-that-change.md).

**Tests.** `tests/test_units.py`.
