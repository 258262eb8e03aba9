# ADBC could miss a table whose name has an underscore

**Found by** an independent tester of the connectors.

**How it showed.** `adbc_get_table_schema("gaia_dr3")` was `NOT_FOUND` if there was also a table `gaia-dr3`.

**Cause.** The driver sends the name as a pattern, in which `_` is any character, and seems to look for it only in the answer's first batch. We send a batch for each table.

**Fix.** When columns are asked for, the table whose name is the pattern itself comes first. One batch for all tables could pass the limit on a message.

**Test.** `test_a_table_is_found_by_a_name_that_is_a_pattern_for_others_too`, in `tests/flight_sql/test_connections.py`. It fails without the fix.

**Cost.** In that one case the tables are not in the order of their names.
