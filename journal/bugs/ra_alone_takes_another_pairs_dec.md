# A named RA with no twin went with the declination of another pair

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `ra_alone_takes_another_pairs_dec.py` missed every pair.

**Cause.** The table's one usual declination was taken, even if it had an RA of its own.

**Fix.** It is taken only if the table has no other usual RA. Otherwise the caller is asked to name both. See also [the
same fault in HATS](hats_ra_alone_mixes_pairs.md).

**Test.** `half_of_another_pair_is_not_taken` in `batch/src/names.rs`.

**Cost.** Some calls must now name both columns.

**Independent check.** Its script passes. Ten sets of names were tried. Each in which the declination had a usual RA of
its own was refused.
