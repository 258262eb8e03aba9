# `verify` could call a right answer wrong

**Found by** the developer who wrote [the check of groups](../0441-verifying-groups.md), and an independent tester of [empty ids](csv_ids_that_are_empty.md).

**How it showed.** Two rows that lie just the radius apart may be linked or not. If another group had the same two ids, leaving them apart was called wrong.
And in FITS, VOTable and ECSV, a partner whose id is the empty text was taken for no partner.

**Cause.** Such a pair counted as a link whenever a claimed group had both its ids. And only a CSV's empty fields were read as text.

**Fix.** A group that nobody claims is now split at its borderline pairs, in each way in turn, until its parts are all claimed. Every format's empty id is text if its row has a separation.

**What remains.** The search doubles with each pair, so it leaves out only the first 16 of a group, and fewer of a large one. It does not go back on its choice for an earlier group. It never accepts a wrong answer.
To try every choice is a partition problem, for which no quick way is known. So a later fix changed the verdict: groups are called wrong only if some group fails under every choice, and otherwise
`verify` says that it cannot decide, and gives the remedy. A pair whose ids are each in just one claimed group needs no search, so that never happens unless ids repeat.
In a file with no `sep_arcsec`, an empty id and no partner are the same bytes, so no fix is possible.

**Test.** `crates/reference/tests/groups.rs`, and `test_verify_tells_an_empty_id_in_a_csv_from_a_missing_partner` in `tests/files/test_meanings.py`.

**Cost.** None.

**Independent check.** A tester found that a file which lacked a row was left undecided too. The rows are now compared first.
