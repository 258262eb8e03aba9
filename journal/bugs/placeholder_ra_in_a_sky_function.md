# A sky function took a table's RA of -999 for 81 degrees

**Found by** the independent check of [what a table says of its positions](../0090-what-a-table-says-of-its-positions.md).

**How it showed.** `SELECT * FROM t WHERE in_cone(ra, dec, 81, 20, 1)` found a row of an uploaded `t` whose RA is -999.
A join on distance paired it too. `match` refuses such a row.

**Cause.** The sky functions see only numbers, and wrapped any RA because it may have been computed.

**Fix.** The sky functions check an RA as they already checked a declination, and as `match` does: one that is over a turn outside 0 to 360 is an error. That is one line.

**What was tried first.** To let a computed RA go on wrapping, one version followed the column back through the plan, and refused it only if it came unchanged from an upload.
It covered joins but not `in_cone`, and needed a second rule to explain. A computed RA that is two turns out is rare, and `ra % 360` is the remedy.

**A test's data changed.** The random statements uploaded two RAs that were two turns out, and their world also serves a test that kills nodes. They are now one turn out, which still makes
the functions wrap them. That change was read by someone who did not write it.

**Tests.** `test_a_placeholder_in_a_table_for_sql_is_not_joined` in `tests/files/test_positions.py`, and one in `tests/web/test_tap.py`.
