# A parameter in `ORDER BY` was taken for a column's position

**Found by** an independent tester of the clients.

**How it showed.** `SELECT id, mag FROM stars ORDER BY ?, id`, with the parameter 2, was sorted by `mag`. `GROUP BY ?` did the like.

**Cause.** `wire/src/flight_sql/placeholders.rs` writes each value into the statement's text, where a bare number in such a place is a position.

**Fix.** A whole number that is bound as a whole key is refused, as a string in `ORDER BY ?` already was. Databases disagree on what it means, and to take it for a value would silently
stop sorting for a program that meant a position. Brackets round every number would not do: `GROUP BY (2)` is still a position, and the offset of `lag` must be a plain number.

**Test.** `test_a_parameter_is_never_taken_for_the_position_of_a_column`, in `tests/flight_sql/test_queries.py`. It fails without the fix. The test after it has the forms that must go on working.

**Cost.** A program that chose its column so must write it into the statement.
