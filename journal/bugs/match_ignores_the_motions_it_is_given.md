# A match ignored the epochs and motions that it was given

**Found by** an independent tester who tried the manual's warnings.

**How it showed.** `match(seen, star, 1, epoch=2026, right_epoch=2016, right_pm=...)` missed the star, though the same
arguments to `ingest` move it.

**Cause.** Only a batch had a default for `at_epoch`.

**Fix.** If a table of a match is given an epoch or a motion, the gateway chooses `at_epoch` before it binds the query:
`"left"` if the right side moves, or else `"right"`. A side that lacks the epoch for that is refused. What a file
declares by itself still moves nothing. `skyweave verify` makes the same choice.

**Test.** `test_a_match_uses_the_epochs_and_motions_that_it_is_given`. Two older tests gave motions and expected no
movement. They now give none.

**Cost.** A program that gave these arguments and wanted the stored positions must leave them out.

**Independent check.** A tester found that a `pm_error` alone on the right kept the left side from moving. A side that has
real motions now comes first.
