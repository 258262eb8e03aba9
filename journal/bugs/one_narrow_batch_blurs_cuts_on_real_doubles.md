# One batch of 32-bit floats blurred cuts on real doubles

**Found by** an independent tester, in a fix that was not yet released.

**How it showed.** After one such batch, `mjd >= 60000.001` passed the double 60000.0.

**Cause.** In [a marked column](../1151-doubles-that-had-32-bits.md), every constant was also equal to its 32-bit form, even if that had lost digits of it.

**Fix.** That now holds only if the 32-bit float is written as that very constant, and has over nine digits as a double. The first condition alone would have let `jd > 2460000.2` drop 2460000.25.

**Test.** `test_a_batch_of_32_bit_floats_does_not_blur_cuts_on_real_doubles`, in `tests/test_same_numbers.py`.

**Cost.** No row says which size it had. So a real double that is exactly 17.299999237060547 still counts as 17.3 in such a column.
