# A new private table had a dropped one's grants

**Found by** an independent tester who checked clients' records against the promises.

**How it showed.** A load in parts began just as its shared table was dropped. The next table of that name could be read and written by all who could use the old one.

**Cause.** A drop spares a load that began after it was asked for. That load had a copy of the table's grants, and gave them to the next catalog of the name.

**Fix.** A load that has grants goes with its table, as a newer batch does. We first made such a drop void, [which starved it](drop_starves_beside_loads_in_parts.md). A load also gives a new catalog only its owner, which covers those that an earlier release has left behind.

**Test.** `test_a_load_that_begins_beside_a_drop_goes_with_it_and_leaves_no_grants`, in `tests/cluster/test_lost_answers.py`, and `tests/backup/test_old_verdicts.py`.

**Cost.** [A new format](../0521-format-12.md). A table that has already inherited grants keeps them, for nothing tells them from grants that were meant.

**Independent check.** A developer who did not write the fix raced a drop against three loads of a user who had a grant, through two gateways, and made the table anew. That user could read it in none of ten tries.

**Independent check.** A tester raced a drop with loads by both the owner and a guest through another gateway, and sent their last parts before the name was used anew. In 24 rounds nobody else could read or write the new table.
