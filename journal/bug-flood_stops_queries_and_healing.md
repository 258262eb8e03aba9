# A flood of small visits made segments faster than they were merged, until queries timed out and lost copies did not come back

## How it showed

`flood_stops_queries_and_healing`, also with `down` and `retracted`. Small visits to three patches of sky made 1.6 million segments in four minutes.
Patient queries timed out, and a wiped rack and node were not healed after 240 s. The audit on real machines [had failed in the same way](0053-millions-of-small-segments.md).

## The cause

Nothing slowed the senders. Repair and merging also took turns in one round of the steward, and in one queue on each node, so repair waited for merging.
While a node was down, none of its cells was merged for two minutes.

## The fix

- Each gateway counts the small segments that wait to be merged, twice a second or less often if that is costly (`cluster/src/debt.rs`). Between counts it adds whatever
  has been committed since, through any gateway, and whatever it is staging itself.
- From half of a catalog's limit, its batches are held back for up to a second. At the limit they are refused as `overloaded` (`gateway/pacing.rs`). This applies to relayed batches,
  to parts and to the vouchers of direct visits. Before it refuses, a gateway looks in the latest state for the key, so a resend gets its receipt.
- A catalog whose senders are slowed is merged as soon as a cell has four small segments, and on stand-ins if a node is down. So all that is counted can be paid.
- Repair and merging have separate rounds in the steward, and separate turns on a node.
- `health` and the metrics show the counts, and which catalogs are slowed.

## The reference night fits

On 400 nodes, one catalog is slowed from 250,000 unmerged segments and refused at 500,000. No cell there is larger than order 6, which is 0.84 square degrees.
A field of 10 square degrees touches about 22 of those. In the bulge, 6.75 million rows a square degree split cells to order 8, and a field touches about 230.

| | visits | segments each | in all |
|---|--:|--:|--:|
| through the bulge | 120 | 230 | 28,000 |
| elsewhere, taking all to be at order 7 | 880 | 66 | 58,000 |
| the night, if nothing were merged | 1,000 | | 86,000 |
| a night spent wholly in the bulge | 1,000 | 230 | 230,000 |

So a whole night passes without a delay even while there is no steward. No cell gets more than 120 visits, where 4,000 are allowed without a delay.
This is arithmetic: it has not been run on 400 nodes.

## The tests

In `crates/cluster/tests/mishaps/debt.rs`: `a_sender_is_slowed_then_refused_and_gets_through_once_the_debt_is_paid` and `lost_copies_are_made_again_while_a_merge_is_stuck`.
Among the steward's plans: `merging_waits_for_no_silent_node_once_senders_are_slowed`.

## What it cost

A flood is taken only as fast as it is merged. [The limits](../docs/operations.md#small-segments) are new. Counting takes up to a twentieth of a gateway's core.
Merges on stand-ins are copied back when the node returns. `Health` has new fields, so the protocol changed.
Gateways do not see what others are staging, so each can overshoot a limit by the room that was left.
