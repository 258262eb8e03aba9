# A struct's field was taken for a column of a table that had the struct's name

**Found by** an independent tester of the web services and files.

**How it showed.** `SELECT o.fit.id FROM o, fit` gave the `id` of the table `fit`.

**Cause.** DataFusion reads three names as a schema, a table and a column, and ignores the schema.

**Fix.** The statement is refused, and the message asks for an `AS` (`check_field_is_no_column`, in `sql/src/exact/spelling.rs`).

**Test.** `test_a_field_is_not_taken_for_a_column_of_a_table_that_has_its_structs_name`, in `tests/test_nested_columns.py`, was seen to fail without the fix.

**Cost.** None.
