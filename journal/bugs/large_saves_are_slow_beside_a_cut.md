# Wide matches and large saves timed out while a rack and a machine were cut off from the other nodes

**Found by** the independent audit.

It broke P60 of [the promises](../../tests/promises.md).

**How it showed.** In `python -m tests.audit.rough links --seed 716`, on `f79db1c`, a save of a match with 118,264 pairs timed out at 60 s, and so did its repeat. A rack and one more machine could reach the gateways and the ledger, but not the other nodes.
Its radius was 600″, and the catalog's margin 5″. Other saves of that match ran beside both tries. The save succeeded when it was sent again at the end of the night. No answer was wrong, and ingests and queries went on.

Night 831 of [the independent check](../0116-the-nights-before-9d90355.md#the-nights) met it too, on `18965ba`. Under the same kind of cut, a match of a tiny cone at 20″ timed out at 30 s, and another took 22 s.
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
3. The node answers the gateway's pings, so the gateway keeps choosing it. When a request for several cells fails, their units are sent again in smaller requests, which may go to the same node, or to another on its side (`cluster/src/gateway/read/routing.rs`).
4. A query asks another node as well once the first has finished nothing for three seconds. A save waits for 60 s (`SAVING_PATIENCE`), so it sits through every one of those failures.

**The fix.** A fetch for a unit now fails at once if all the holders have been silent for four seconds, have failed a ping or have an ailing disk, and miss one more ping, as it did already for the pieces of a save (`are_out_of_reach`, in `cluster/src/node/fetch.rs`).
That removes step 1, and makes the others cheap. The script that gave the times above, `large_saves_are_slow_beside_a_cut.py`, then took 7.4 s for the save that found the cut, and 1.5 and 1.1 s for the next two.
It was a known issue's script, and so has been deleted.

**The test** is `a_node_whose_calls_are_lost_soon_gives_up_the_units_that_need_anothers_rows`, in `crates/cluster/tests/mishaps/cut_links.rs`. Without the fix its twenty units took 100 s, and it allows 20.

**The cost.** If the only holder has just come back, and needs over 200 ms for its first ping, that node refuses the unit, and the gateway must ask another.

The same night has shown two other causes: [pieces that could not be fetched](saves_fail_when_nodes_cannot_reach_each_other.md),
and [saves that queued behind such fetches](saves_queue_behind_fetches_that_must_fail.md). Its three plays before this fix had nine, one and two timeouts.

**Independent check.** The fix was only read, and not run. It can only turn a wait into `Unavailable`, so it gives no wrong answer. A holder that answers the ping within 200 ms is still read from, and each miss starts a longer ping that can clear the suspicion.
A holder with an ailing disk stays suspect, however, and so is given up whenever its ping takes over 200 ms. A query fails by that only if no other holder of the segment answers, at every attempt.

**Independent check.** Rough night 716 was played once more, unchanged, on `f3c529f`. It had no violation in 13,556 calls, but the machine was less busy than when it failed.
Night 840, with four such cuts among its faults, had 14,676 calls, and none that was owed an answer timed out.
