# The compiling of a very long condition went on for some seconds after its call had ended

**Found by** a developer, while mending [a wider issue](a_window_outlives_its_call.md).

**How it showed.** The script `compiling_outlives_its_call` let a search time out while its condition, a sum of 250 terms, was being compiled. The gateway went on for the rest of the 2 to 5 s. No answer was wrong.

**Cause.** Most of that time went into a single call of DataFusion, which asks for the type of a long sum again at each of its terms.

**Fix.** That call does two things: it settles the types term by term, and then builds the test. `executable`, in `query/src/filter.rs`, now does the same two things itself, and looks before each term whether anybody is still waiting.
A gateway and a node say that nobody is when they drop the request.

**Test.** `tests/sharing/test_stopping_compiling.py` kills a client while the gateway compiles, and another while the node does. Without the fix, the gateway went on for 2.9 s, and the test failed there.

**Cost.** None is known. The same work is done, in the same order.

The known issue also named [a step of planning a statement](planning_outlives_its_call.md), which is still open.

**Independent check.** 7,500 random conditions were answered or refused just as before the fix. Five kinds of call that timed out left at most 0.02 s of work, and a second caller with the same condition was always answered.
