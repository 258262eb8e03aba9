# Ten messages with a polygon in them stopped a gateway's visits for half a minute

**Found by** an independent check of another fix.

**How it showed.** A sender, who had no right to read, sent ten queries of 64 KiB on the connection for visits. Each had a polygon of 4,000 vertices round the equator. Another user's visit then failed after 37 s. This has no script.

**Cause.** A polygon was checked while its message was decoded. That is before rights are checked, and on the threads that serve the connection. To find that this one fits in no hemisphere took 4 s. A node decodes
the message of anybody who has a pass in the same way, and it checked an honest polygon again for every request.

**Fix.** A polygon now travels with the middle of its hemisphere, which is soon verified (`sky/region/polygon.rs`). That it does not cross itself is checked once by the gateway, in its user's turn.
The same visit then took 0.03 s.

**Test.** `test_a_polygon_is_quick_to_read_and_is_still_checked`, in `tests/sharing/test_slow_questions.py`.

**Cost.** The protocol: a polygon is 24 bytes longer.

**Independent check.** Polygons of 3 to 4,096 vertices, some all but a hemisphere, with and without their first vertex repeated, selected as many rows in a cluster as in an embedded store.
By reading, a polygon's new form is never stored, and each query that a gateway takes passes the check of its edges. The test was not run without the fix.
