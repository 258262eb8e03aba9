# Naming only `ra` could take the declination of another pair

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `hats_ra_alone_mixes_pairs.py` and `ra_alone_takes_another_pairs_dec.py` missed every pair.

**Cause.** A HATS catalog's properties filled in whichever name was missing. And a name with no twin went with the
table's one usual declination, even if that had an RA of its own.

**Fix.** The properties are used only as a pair. A declination with another usual RA beside it is not taken, and the
caller is asked to name both.

**Test.** `test_half_of_a_hats_catalogs_position_does_not_go_with_another_column` in `tests/test_hats.py`, and
`half_of_another_pair_is_not_taken` in `batch/src/names.rs`.

**Cost.** `ra="moved"` in a table that also has `ra` and `dec` now needs `dec="dec"` too. Batches for a catalog that
already exists need not.

**Independent check.** Its script passes. The fix was read, and nothing was found. Two older tests now name both
columns, and check the same pairs as before.
