# While some nodes could not call the others, saves took longer the more of them there were

**Found by** the independent audit.

**How it showed.** It has no script. [The night that showed the first bug of this kind](saves_fail_when_nodes_cannot_reach_each_other.md) was played again on a very crowded machine, and one large save still timed out at 60 s.
It was then tried on a cluster in which the calls of a rack and one more node were never answered. Twelve saves at once took from 6 to 21 s, and one alone took 9 s. Enough saves at once would break P60 of [the promises](../../tests/promises.md).

**The cause.** Each save found out for itself which nodes were cut off, by a fetch that took seconds to fail. A node makes only four such fetches at once, so each save also waited for the failures of those before it.

**The fix.** A node remembers whom it cannot reach. If the maker of a piece has been silent for four seconds, and misses one more ping, the node says at once that it cannot fetch the piece, and the gateway carries it.
Repairs and renewals still try for as long as before. The code is `is_cut_off_from`, in `cluster/src/node/fetch.rs`.

**The test** is `a_node_whose_calls_are_lost_soon_gives_up_the_pieces_of_many_saves`, in `crates/cluster/tests/mishaps/cut_links.rs`. It failed with the fix taken out. In the trial above, each of the twelve saves now took 6 or 7 s, and the one after them 0.4 s.
The fault of that night in which the save had timed out was then played again, with the same seed, and no promise was broken. The machine was far less crowded by then.

**The cost.** A maker that has just come back, and needs over 200 ms for its first ping, may have the pieces of one save carried needlessly.

**Independent check.** By reading, a piece that is given up is only reported as not copied, so no copy is counted that does not exist. Twice, a node was paused for six seconds under three saves, and three more
began as it woke. All twelve tables had the right count and sum of ids. No link was cut in that trial, so it does not repeat the timings above.

The whole night was then played again with the fix. No save timed out under the cut that had shown this, where the slowest took 47 s. But [one did under another cut](large_saves_are_slow_beside_a_cut.md).
