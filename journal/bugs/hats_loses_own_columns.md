# A catalog's own `Npix`, `Dir`, `Norder` or `_healpix_29` was lost in a HATS export

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `hats_loses_own_columns.py`: three columns vanished when the export was read back, and ids were
overwritten.

**Cause.** Those names were always taken for HATS's own.

**Fix.** Skyweave's exports never add the first three as columns, so in those exports they are kept. An own
`_healpix_29` is kept if it holds the rows' cells. With any other values the export is refused, because HATS needs that
name.

**Test.** `test_a_catalogs_own_columns_survive_though_hats_uses_their_names` in `tests/test_hats.py`.

**Cost.** An export may have one more property, `skyweave_own_index`. Older versions ignore it.

**Independent check.** Its script passes. An own `Npix` came back from the collection, from its `dataset` and by
patterns.
