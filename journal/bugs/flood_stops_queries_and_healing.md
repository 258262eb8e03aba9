# A flood of small visits made segments faster than they were merged, until queries timed out and lost copies did not come back

**Found by** the independent search of commit 5aa71dc.

## How it showed

`flood_stops_queries_and_healing`, also with `down` and `retracted`. Small visits to three patches of sky made 1.6 million segments in four minutes.
Patient queries timed out, and a wiped rack and node were not healed after 240 s. The audit on real machines [had failed in the same way](../0053-millions-of-small-segments.md).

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
The three earlier nights, sent unpaced, come to 258,000 if nothing is merged, and so would at worst be slowed a little.

**So does the loading.** The reference sky is loaded in parts that each cover one stretch of the sky. Each catalog then has about one segment in each of some 60,000 cells,
and a few more along the edges of its parts. Even if all of those were small and had not been counted yet, they would be a quarter of where slowing begins. Gaia's bright
stars and Hipparcos, of [the tutorial](../../docs/start/tutorial.md), are a batch each, and leave at most one segment in each cell: about 100,000 of the 2,000,000 scattered ones that are allowed.
A catalog in no order on the sky is different. Each part leaves a small segment in every cell, so after the first ten it is loaded only as fast as those are merged,
which is a part in five seconds at best. [Its loaders wait for that](a_refused_load_gives_up_at_once.md).

**It was checked on one machine,** with each process held to one core and the disks in memory. The sky had 11 million rows and three earlier nights. The night had
the full 1,000 visits in 36 s, and ten queries a second, but a tenth of the rows. With so thin a sky the bulge's cells do not split, so that part rests on the arithmetic.

| nodes | visits that failed or were refused | wrong answers | p99 | the most unmerged, sampled every 6 s | scattered at dawn |
|--:|--:|--:|--:|--:|--:|
| 100 | 0 | 0 | 97 ms | 2,574 | 45,974 |
| 400 | 0 | 0 | 86 ms | 2,563 | 156,066 |

## The tests

In `crates/cluster/tests/mishaps/debt.rs`: `a_sender_is_slowed_then_refused_and_gets_through_once_the_debt_is_paid` and `lost_copies_are_made_again_while_a_merge_is_stuck`.
Among the steward's plans: `merging_waits_for_no_silent_node_once_senders_are_slowed`.

## What it cost

A flood is taken only as fast as it is merged. [The limits](../../docs/operating/operations.md#small-segments) are new. Counting takes up to a twentieth of a gateway's core.
Merges on stand-ins are copied back when the node returns. `Health` has new fields, so the protocol changed.
Gateways do not see what others are staging, so each can overshoot a limit by the room that was left.
While there is no steward nothing is merged, so a catalog that is at its limit stays there until another gateway takes over, in half of `--collect-after`.
Merging also still stops while segments that are down to their last copy are being repaired.

**Independent check.** The script was run once in each form, on cores that other work was using too. No patient query failed, and no visit was refused, for slowing was enough.

| form | most segments | slowest query | healed in | visits taken in 240 s |
|---|--:|--:|--:|--:|
| plain | 112,595 | 6 s | 34 s | 8,037 |
| `down` | 113,840 | 5 s | | 7,619 |
| `retracted` | 115,582 | 4 s | 37 s | 7,001 |

Then a cluster of ten nodes was given 447,000 segments under `5aa71dc`, four times its limit, and was started with the new build. A new batch was refused, a resend got its receipt,
other rows under that key got a `Conflict`, and `health` and the metrics showed the debt. The steward's rack and one more node were then killed and left down. The refused batch
got through after 120 s. A load of 90 scattered parts went in from twelve threads while it was being slowed, and was read back with exactly its ids.
The check found [a way between the two limits](small_catalogs_pass_between_the_limits.md), [bad segments that held up their cell](one_bad_segment_holds_up_its_cell.md)
and [loads that gave up too soon](a_refused_load_gives_up_at_once.md). A later check took each part of the fix out, and each of the three tests above failed. [The scripts were run again](../the-scripts-that-stalled.md) then too.
[The audit of 30 machines](the_audit_of_thirty_machines.md) has an entry of its own.
