# A long sum in a condition made nodes seem unreachable

**Found by** runs of the tests on a busy machine.

**How it showed.** `test_a_long_list_and_the_deepest_sum_allowed_are_answered`, in `tests/test_conditions.py`, failed twice on a busy machine, after 400 s each time.
The link to a node had timed out. With 5aa71dc the same test also ran for over four minutes there.

**Cause.** A sum of 250 terms takes DataFusion about five seconds to compile. A node compiled it anew for each request, on the threads that serve its connections.
A search of the whole sky sends each node many requests at once, so all those threads stood still, and every request that was sent again added to the work.

**Fix.** A long condition is compiled in its user's turn for a core, on a gateway (`bind`, in `cluster/gateway/query.rs`) and on a node (`cluster/node/compiling.rs`). On a node, requests that have the same one wait
for it together, and count against the node's queue meanwhile. The latest is kept for its query's next requests. One whose caller has gone before its turn is never compiled. Such a condition is still slow, and [it was only later that it could be stopped](compiling_outlives_its_call.md).

**Tests.** That test, `requests_that_come_together_share_a_task_only_if_their_conditions_are_the_same`, and `test_conditions_that_are_slow_to_compile_hold_up_only_their_own_user`.

**Cost.** A query whose conditions have over 80 bytes, or are on over 500 columns, waits for one more turn on the gateway and for each request. So does a request with over 16 KiB of a statement. That has not been timed.

**Independent check.** The first fix only moved a node's compiling to another thread. A gateway still compiled on the threads that serve queries, and while one reader had twelve such calls under way, another could not
connect. The last test above failed in that way. By reading, a node also began any number of these threads, outside its fair turns and its queue, and began again whenever the first caller left. The fix above is the second.
The check also found [wide tables](wide_tables_block_a_gateway.md) and [polygons](reading_a_polygon_stops_visits.md) that did the same harm.

**A second independent check.** Of fourteen conditions of up to 80 bytes, written to be slow on 497 columns, none took over 25 ms. Longer ones were answered beside visits on servers of one core.
The last test above was run ten times on a busy machine. Each time the other user was served before the second of the 24 slow calls had ended.
