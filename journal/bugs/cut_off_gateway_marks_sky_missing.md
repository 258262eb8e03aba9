# A gateway that was cut off from the nodes gave a partial answer, though the others could give it all

**Found by** the independent audit.

**How it showed.** In [the same rough night](saves_fail_when_nodes_cannot_reach_each_other.md), a query with `allow_partial` had 52 ranges missing while only a rack and one more machine were cut off from the nodes.
The answer said what it lacked, and the rest was right. But within the promised faults nothing should be missing.

**The cause.** One gateway surveyed what was unreachable, and the client believed it. That gateway was among the machines that were cut off.

**The fix.** If a survey finds anything missing, the client asks up to four gateways to survey as well, and takes the least that any finds. It stops at the first that finds nothing missing.

**The test** is `no_sky_is_missing_that_another_gateway_can_reach`, in `crates/client/src/answer.rs`. It was seen to fail without the fix.

**The cost.** When sky really is missing, such a query is surveyed five times, sends its uploads as often, and begins up to one survey later. A client that knows only one gateway has only its word.

**Independent check.** It was only read. A survey that wrongly finds too little missing cannot give a wrong answer, for reading then fails on what is unreachable.

**Independent check.** A later one killed four to six of ten nodes, paused up to two of four gateways, and brought a node back in the meantime. Six kinds of match were asked 36 times, with uploads on either side among them.
Each had exactly the pairs of the left rows outside its missing sky, and 25 lacked some sky. When sky was missing and a gateway was paused, the query took about five seconds longer, for that gateway's survey is waited for.
