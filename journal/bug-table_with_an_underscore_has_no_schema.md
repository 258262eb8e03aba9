# ADBC can miss a table whose name has an underscore

**This is open.** It has not been fixed yet.

**Found by** an independent tester of the connectors.

**How it shows.** `adbc_get_table_schema("gaia_dr3")` is `NOT_FOUND` if there is also a table `gaia-dr3`.

**Cause.** The driver sends the name as a pattern, in which `_` is any character, and seems to look for it only in the answer's first batch. `listing` in `wire/src/flight_sql/metadata.rs` sends a batch for each table.

**Test.** [`table_with_an_underscore_has_no_schema.py`](../tests/known_issues/table_with_an_underscore_has_no_schema.py), which is expected to fail.
