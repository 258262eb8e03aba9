# An alias that was also a band broke a subquery

**Found by** an independent tester.

**How it showed.** `FROM gaia g WHERE NOT EXISTS (... g.ra ...)` was refused with a message about structs, if the inner table had a column `g`.

**Cause.** DataFusion tries the inner tables first, and read `g.ra` as a field of that column.

**Fix.** Such a name gets a schema in front, which no column can match. DataFusion lets a plain table be in any schema. To rename the table would have changed the names in the answer.

**Test.** `test_an_outer_table_may_be_called_like_a_column_of_a_subquery`, in `tests/test_spelling.py`.

**Cost.** None.
