# A look-up missed the rows whose ids had since become text

**Found by** an independent tester of writes.

**How it showed.** One CSV file had the ids 0 to 19999, and a later one had `20000b`. From then on, `id = '4711'` found
nothing, in a search, a match or SQL.

**Cause.** For a constant that is text, the choice of blocks assumed that the segment's ids were text too. It looked for
hashes of text among hashes of integers.

**Fix.** If a catalog's columns have ever changed, one row of the column is read to learn its stored type. The constants
are cast to that type, as numbers already were. Asking for the column's outline would have been simpler, but where there
is none a node reads the whole column to make one.

**Test.** `tests/test_changed_types.py` asks seeded filters with and without skipping blocks, at both versions, after
every change between types of number, a change of decimals, columns of nulls, and ids that become text. Only the last
kind fails on 5727d02d.

**Cost.** A look-up of text ids in a catalog that has changed reads one more block of each large segment.

**Independent check.** A catalog had 30,000 ids that were integers, then three words, and then 30,000 more integers. Eight look-ups in a search and in SQL, with `0777`, `+777` and `777.0` among them, and a join on the ids all gave just the equal texts.
