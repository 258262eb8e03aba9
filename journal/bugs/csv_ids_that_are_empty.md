# Two kinds of CSV with no text in their ids were refused

It was a refusal, and nothing was lost.

**Found by** an independent tester of the fixes.

**How it shows.** A CSV of no rows that is the first part of a new catalog makes its ids integers, so a later part with text ids is refused. And `skyweave verify` takes an id that is the empty text, in a CSV of pairs, for a missing one.

**Cause.** A CSV has no types. A column of no values has to be given some type, and an empty field is read as a null.

**Fix.** The first half had gone by itself, once a column that has held no values came to take the type of its first ones.
For the second, `verify` now reads an empty field of a CSV as the empty text wherever a null makes no sense: as any left id, and as the right id of a row that has a separation.
Reading `""` as text in every CSV would have changed what stored keys and documented nulls mean, so that was not tried.

**What remains.** In a CSV with no `sep_arcsec`, an empty right id still means that there is no partner. [Other formats](verify_calls_right_groups_wrong.md) now follow the same rule.

**Tests.** Both halves are in `tests/files/test_meanings.py`. The test of `verify` was seen to fail without the fix.
