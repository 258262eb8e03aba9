# Wide matches and large saves can still time out while a rack and a machine are cut off from the other nodes

**This bug is open.** It breaks P60 of [the promises](../docs/promises.md). The script is `tests/known_issues/large_saves_are_slow_beside_a_cut.py`, which needs root.

**How it showed.** In `python -m tests.audit.rough links --seed 716`, on `f79db1c`, a save of a match with 118,264 pairs timed out at 60 s, and so did its repeat. A rack and one more machine could reach the gateways and the ledger, but not the other nodes.
Its radius was 600″, and the catalog's margin 5″. Other saves of that match ran beside both tries. The save succeeded when it was sent again at the end of the night. No answer was wrong, and ingests and queries went on.

Night 831 of [the independent check](../docs/promises.md#the-nights) met it too, on `18965ba`. Under the same kind of cut, a match of a tiny cone at 20″ timed out at 30 s, and another took 22 s.
The cores had some time to spare then. A short night of only that cut, on seed 823, did not show it.

**Busy cores are not needed, and the size is not what matters.** These times are from `18965ba`, with ten nodes that had nothing else to do, and a match of 3,000 rows at 600″ that gives 41,861 pairs.

| | Margin | Seconds |
|---|---|---|
| A save, with no cut | 5″ | 0.2 to 0.4 |
| A save, with three nodes cut off from the other seven | 5″ | 24 to 34 |
| The same, of a match that had been made once before the cut | 5″ | 7 and 19 |
| Three saves of one match at once, under the cut | 5″ | 57, and two timeouts at 60 |
| Reading the pairs under the cut, with no save | 5″ | 9 to 18 |
| A save under the cut, where no node needs another's rows | 600″ | 1.4 |

**The cause** is in making the pieces, and not in copying them. A match that is wider than the margin has each node fetch the segments of neighbouring cells. Some of those have no copy on a cut-off node's side.
In a slow save, the gateway had carried all five pieces that it ever carried within the first second. After that its `skyweave_failovers_total` crept up to 46, mostly in bursts about 5.5 s apart, each of which sent a few units to other nodes.
The code explains that as follows. These steps were read, and not timed one by one.

1. A cut-off node tries each holder until it has been silent for five seconds (`read_from`, in `cluster/src/peers.rs`). It does so every time, though it knows that they have all been silent.
2. Units that want the same segment wait for one fetch (`get_or_insert_async`, in `cluster/src/node/fetch.rs`). A failure is not shared, so the next of them then tries for five seconds of its own. The waits add up, across saves too.
3. The node answers the gateway's pings, so the gateway keeps choosing it. When a request for several cells fails, their units are sent again in smaller requests, which may go to the same node, or to another on its side (`cluster/src/gateway/routing.rs`).
4. A query asks another node as well once the first has finished nothing for three seconds. A save waits for 60 s (`SAVING_PATIENCE`), so it sits through every one of those failures.

**The best idea for a fix**, which has not been tried, is to fail such a fetch at once. `Fetcher::is_cut_off_from` already does so for the pieces of a save. `fetch_lacking` should ask it about the holders of each segment, and `keep` should ask again when its turn comes.
That removes steps 1 and 2, and makes the others cheap. A save would still take some seconds to find a new cut. The risk is that a query fails needlessly when the only holder has just come back.
The gateway asks at most four nodes for a unit, so it would also do well to rank last a node that has just failed to fetch.

**What was tried.** The same night has shown two other causes, and both have been mended: [pieces that could not be fetched](bug-saves_fail_when_nodes_cannot_reach_each_other.md),
and [saves that queued behind such fetches](bug-saves_queue_behind_fetches_that_must_fail.md). Its three plays had nine, one and two timeouts.

**What to do meanwhile.** Ask again, or save the same `Result` again, with a longer timeout, and one at a time. That is always safe. Matches within the catalog's margin do not have this fault.
