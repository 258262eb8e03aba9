# `verify` failed right answers on a region's edge, and passed files that it could not read

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `verify_misjudges.py` misjudged five answers of five.

**Cause.** The reference decided rows on a boundary by its own rounding, and did not know that a pole lies in every
range of RA. Its casts made nulls of bad separations, and dropped the fractions of ids.

**Fix.** A row within the reference's tolerance of a cone's or a polygon's boundary may go either way, as a pair at the
radius may. The casts are exact. A pair with no separation, in a file that has that column, counts as wrong.

**Test.** The last two tests in `cli/tests/commands/verify.rs`.

**Cost.** `verify` cannot say whether a row within a nano-arcsecond of the boundary should have been included.

**Independent check.** Its script passes. The fix was read, and nothing was found. No other input was tried.
