# The place of a shared column in a * depended on the tables' names

**Found by** a run of random SQL statements.

**How it showed.** `SELECT * FROM b JOIN a USING (id)` had `id` among the columns of `a`, but with the names exchanged it came first. sql.md allowed that. But a `UNION`
of two such queries then put one side's ids under the other side's values, without a word. It was found by random statements that use the same few names everywhere, and has no script.

**Cause.** Of the columns that a join shares, DataFusion keeps the one whose table comes first in the alphabet.

**Fix.** Such a `*` is written out as `b.*, a.* EXCLUDE (id)`, which is DuckDB's order (`star_by_tables` in `sql/src/exact/spelling.rs`). That also lets `EXCLUDE` name a shared
column. An `ORDER BY` may now name one after several joins, or in a subquery.

**Test.** The statements under "A * has a column that a join shares" in `tests/test_forms.sql`, of which all but the semi join were seen to fail first.
A first form of the fix took `EXCLUDE (b.mag)` for every table's `mag`. That is refused again, as `tests/test_forms.py` shows.

**Cost.** Some answers have their columns in another order than before.

**Independent check.** 265 statements were written by hand against this fix and those that came with it, and compared with DuckDB. A `*` was tried over several joins, joins in brackets, semi joins,
`VALUES` and subqueries with no name. The only wrong answers were those of `EXCLUDE (b.mag)` and its like, named above, and they were seen to be gone after the mending. The test was later run on 5aa71dc, where eight of its nine statements failed.
