# `sep_arcsec` in a condition was an earlier match's

**Found by** an independent tester of matches.

**How it showed.** When a match's answer was matched again with `where="sep_arcsec < 0.5"`, the old column was tested,
and the answer had wider pairs.

**Cause.** The term compiled on the left side, so it never reached the pairs. `sep_sigma`, `p_match` and `p_any` had the
same fault.

**Fix.** The name has two meanings there, and is refused. `left.sep_arcsec` is the old column and `pair.sep_arcsec` the
new separation. See [0531](../0531-names-are-bound-before-terms-are-placed.md).

**Test.** `test_an_earlier_matchs_numbers_are_not_taken_for_those_of_the_pair`.

**Cost.** Such a condition must be spelled out, and a stored receipt that has one is refused.

**Independent check.** A table that had its own `sep_arcsec` was matched on the left and on the right. The bare name was refused both times, and `pair.`, `left.` and `right.` each chose the column that they name.
