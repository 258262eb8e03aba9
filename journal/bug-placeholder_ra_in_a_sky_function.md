# A sky function takes a table's RA of -999 for 81 degrees

**Found by** the independent check of [what a table says of its positions](0090-what-a-table-says-of-its-positions.md).

**How it shows.** `SELECT * FROM t WHERE in_cone(ra, dec, 81, 20, 1)` finds a row of an uploaded `t` whose RA is -999.
A join on distance pairs it too. `match` refuses such a row.

**Cause.** The sky functions see only numbers, and wrap any RA because it may have been computed.

**Why it is open.** The column cannot be checked as it arrives, because `WHERE ra >= 0` must be able to leave the row out.
A strict form of each function, for bare columns of an upload, has the same trouble: the conditions of one `AND` are not tried in order.
A likely fix is a form that gives null for such an RA, as it does for NaN.

For joins there is a fix, which refuses such an RA as the rows are fed to the match, if it comes unchanged from the upload. It was held back because the random statements
upload RAs that are two turns out and expect them to be wrapped. Their world also serves a test that kills nodes, so a change to it needs a second reader.
