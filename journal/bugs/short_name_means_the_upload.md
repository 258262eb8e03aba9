# A catalog's name meant an upload of the same name, once the catalog had an AS

**Found by** an independent tester of the last fixes.

**How it showed.** After `FROM TAP_UPLOAD.stars JOIN stars AS s`, `stars.ra` meant the upload's column. A match that was meant to compare the two tables gave every pair.

**Cause.** That is what standard SQL says, for the `AS` hides the catalog's name. But [the refusal of two tables with one name](upload_named_like_a_catalog.md) asks for an `AS`, and so leads people here.

**Fix.** Each table in a `FROM` remembers the name that its `AS` hides. The short name of an upload is refused, in `stars.ra` and in `stars.*`, wherever a table with that hidden name is in sight, including from a query around (`check_short_name`, in `sql/src/exact/spelling.rs`). The message gives both remedies.

**Test.** `test_an_upload_is_not_confused_with_a_catalog_of_the_same_name`, in `tests/web/test_tap.py`.

**Cost.** Some valid SQL is refused. Whoever did mean the upload must write `TAP_UPLOAD.stars.ra`.

**Independent check.** Through TAP, the short name was tried in another case, in quotes, in a bracketed join, in `ORDER BY`, in `GROUP BY` and inside `DISTANCE`. Each was refused, and the full name and an upload with an `AS` were answered. A catalog that is read only inside a subquery or a `WITH` is out of sight, so there the short name still means the upload.
