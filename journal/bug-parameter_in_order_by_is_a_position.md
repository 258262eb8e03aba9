# A parameter in `ORDER BY` is taken for a column's position

**This is open.** It has not been fixed yet.

**Found by** an independent tester of the clients.

**How it shows.** `SELECT id, mag FROM stars ORDER BY ?, id`, with the parameter 2, is sorted by `mag`.

**Cause.** `wire/src/flight_sql/placeholders.rs` writes each value into the statement's text, where a bare number in `ORDER BY` is a position.

**Test.** [`parameter_in_order_by_is_a_position.py`](../tests/known_issues/parameter_in_order_by_is_a_position.py), which is expected to fail.
