# A self-match at the epoch of its left or right rows lost pairs

**This is fixed.** It was a wrong answer, in no release. No stored row was harmed.

**Found by** an independent review, with two rows: a moving star in 2016, and its detection in 2026, which has no motion.

**How it shows.** With `at_epoch="left"`, the two are 0" apart if the detection is on the left, and 36" apart if the star is. The match had the pair only if the
detection had the smaller id. A receipt that is matched with its own catalog uses `"left"` by default, so it lost such pairs inside its batch.

**Cause.** A self-match measured each pair only with the smaller id on the left, which assumes that a separation is the same both ways round.
The reference of `skyweave verify` assumed the same, and the tests of self-matches gave a year, at which it is true.

**The fix.** At such an epoch the join measures both ways, as it does for a condition on pairs. A pair with the larger id on the left is dropped only if the turned pair
passes too. That is decided by the join's own `Comparison::measure`, so rounding at the limit cannot lose or repeat a pair, and a condition on `sep_arcsec` gets the turned separation.
Such a match now measures every candidate twice, and half of the pairs once more. That has not been timed. A receipt's pairs with earlier batches are measured once, as before.
Saying in the manual that only one way is measured would have needed no code, but then the pairs would depend on how the rows are numbered.

The reference follows the same rule. It also expected each pair only once under a prior, where a self-match rightly has both ways round, and that is mended too.

**Its tests** are in [test_self_matches_at_an_epoch.py](../../tests/test_self_matches_at_an_epoch.py).
