# A receipt by a column of radii lacked pairs after a merge

**Found by** an independent tester.

**How it showed.** With a `where` on `object_id`, receipts left out the pairs with a detection that a merge had just given to that object.

**Cause.** The gateway keeps the largest radii of the rows that pass the condition. It had its own list of what makes those stale, and merges were not on it.

**Fix.** It now matches [the ledger's list of alterations](../1110-what-sees-a-hidden-row.md) in full. A merge voids the radii if the condition reads `object_id`.

**Test.** `tests/cluster/test_hidden_rows.py` failed on release 0.6 at this match, with each of three seeds.

**Cost.** The first such receipt after a merge or a change of columns reads the column of radii again.
