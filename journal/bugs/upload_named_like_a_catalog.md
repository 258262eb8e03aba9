# A TAP upload with the name of a catalog was confused with it

**Found by** an independent tester of the web services.

**How it showed.** In `FROM TAP_UPLOAD.stars JOIN stars ON ...`, both `stars.ra` and `TAP_UPLOAD.stars.ra` meant the column of whichever table came first. So each uploaded row was matched with itself, once for each row of the catalog. With `NOT EXISTS`, no new star was found. Nothing was said.

**Cause.** DataFusion compares the part before a table's name only if both names have one.

**Fix.** Such a statement is refused, and the message asks for an `AS` (`check_apart_from`, in `sql/src/exact/spelling.rs`). That happens if one `FROM` has both tables, or if a column has their name in front where both are in sight.

**Test.** `test_an_upload_is_not_confused_with_a_catalog_of_the_same_name`, in `tests/web/test_tap.py`, was seen to fail first.

**Cost.** A few statements that were answered rightly, such as a count of the two tables' cross join, now need an `AS` too.

**Independent check.** 52 statements were sent to a TAP server, most with an upload named like a catalog. Joins of the two without an `AS` were refused, also in brackets, in quotes, in another case and through a `WITH`. Unions and subqueries with bare names were right. But once the upload had an `AS`, a leftover `TAP_UPLOAD.stars.ra` silently meant the catalog's column, so a match gave every pair. Two subqueries that had been right, such as `k IN (SELECT stars.id FROM stars)`, now need an `AS`. Such a leftover is now refused too (`check_is_in`), and is in the test.
