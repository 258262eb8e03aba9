# The compiling of a very long condition goes on for some seconds after its call has ended

**This is open.** No answer is wrong. It is what remains of [a wider issue](bug-a_window_outlives_its_call.md).

**How it shows.** `compiling_outlives_its_call` lets a search time out while its condition, a sum of 250 terms, is being compiled. The gateway goes on for the rest of the 2 to 5 s.
One step of planning a statement cannot be stopped either.

**Cause.** Each is a single call into DataFusion, which asks for the type of a long sum again at each of its terms.

**What bounds it.** A condition's length and a plan's size are limited, and such work [holds up only its own user](bug-compiling_a_condition_cuts_a_node_off.md).

**What could fix it.** A window could be stopped through the function that it calls for each row. In a plain sum DataFusion calls nothing of ours, so that way is closed.
What is left is to compile in a process that can be killed, or to change DataFusion. Neither was tried.

**Its test** is [`compiling_outlives_its_call.py`](../tests/known_issues/compiling_outlives_its_call.py), which is expected to fail.
