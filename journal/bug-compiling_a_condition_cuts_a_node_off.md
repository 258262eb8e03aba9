# A long sum in a condition made nodes seem unreachable

**How it showed.** `test_a_long_list_and_the_deepest_sum_allowed_are_answered`, in `tests/test_conditions.py`, failed twice on a busy machine, after 400 s each time.
The link to a node had timed out. With 5aa71dc the same test also ran for over four minutes there.

**Cause.** A sum of 250 terms takes DataFusion about five seconds to compile. A node compiled it anew for each request, on the threads that serve its connections.
A search of the whole sky sends each node many requests at once, so all those threads stood still, and every request that was sent again added to the work.

**Fix.** A node compiles a condition on another thread, and requests that have the same one wait for it together (`crates/wire/src/node/compiling.rs`).
A gateway still compiles it on the thread of its call, and compiling cannot be stopped. Such a condition is still slow.

**Tests.** That test, and `requests_that_come_together_share_a_task_only_if_their_conditions_are_the_same`.

**Cost.** A request that has a condition is handed to another thread and back. That has not been timed.
