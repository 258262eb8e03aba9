# Ellipses that are as thin as lines lost their pairs

**Found by** an independent tester of matches, who left it as a lead.

**How it showed.** Two rows had parallel ellipses with axes of 1" and 10⁻⁹", at 45°. Even at one position, a match by `sigma` lost their pair, and a prior gave it NaN.

**Cause.** The determinant of the summed covariance is a difference of two products, and rounding made it zero or negative.

**Fix.** A sum whose axes are over ten million to one is widened to that (`with_some_width` in `sky/src/covariance.rs`). Any other keeps its bits.

**Test.** `test_ellipses_as_thin_as_lines_agree_along_them_and_not_across`, in `tests/test_errors.py`. Its thinnest case fails without the fix.

**Cost.** One more comparison for each pair that is measured by its errors. It was not timed. The second matcher has no such floor, so `verify` cannot judge such pairs.
