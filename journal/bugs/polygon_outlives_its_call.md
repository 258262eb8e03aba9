# A polygon of many vertices could not be stopped, and held up other users of a gateway

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `polygon_outlives_its_call`: a comb of 4,096 vertices.

**Cause.** Every row and cell is tested against every edge. A node tested a whole segment at one go, and a gateway
tested all cells on the thread that serves everybody's queries.

**Fix.** For a polygon of over 32 vertices, a node asks every 4,096 rows whether the piece is still wanted. A gateway
tests the cells in its user's turn, and stops when the caller goes.

**Test.** `test_nodes_stop_in_the_middle_of_a_polygon`.

**Cost.** A query with such a polygon never counts as small, and its answer does not come in stripes.

**Independent check.** The script passes, on a node and on a gateway. The testing of rows in steps was read for a wrong
answer, and none was found.
