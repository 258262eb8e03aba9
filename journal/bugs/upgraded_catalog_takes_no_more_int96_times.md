# A catalog of an earlier release takes no INT96 times with nanoseconds

**Found by** an independent tester of the clients.

**How it showed.** 5727d02d cut `INT96` times to microseconds. A catalog that it made refuses a later file with finer times, even with `evolve=True`, though files.md said that this was enough.

**Cause.** That release did not note whether a column has times outside the years 1678 to 2261, which nanoseconds cannot hold. Its ledger says the same of a column with the year 9999 as of one without.

**Fix.** The refusal stays. Changing the column's type could turn stored times into nulls, and cutting the new ones is [the bug that was mended](times_are_changed_on_their_way.md).
The changelog now has the upgrade step, and files.md the limit.

**Test.** None, for no code changed. The remedy was tried by hand on a catalog of 5727d02d.

**Cost.** Such files must be cut to microseconds by their sender, or go to a new catalog.
