# An id names one object

## The problem

With `new_id`, a new object takes its id from its first detection. Two faults gave two objects the same id.

CI once failed `test_a_detection_that_has_gone_cannot_found_a_second_object_with_its_id`. A gateway looked new ids up only if its own view showed that the catalog had lost rows,
and the commit did not check that again. An idle gateway follows the ledger every half second, so the guess was that it had not yet heard of the retraction.
To test that, a batch was retracted through one gateway, and its id was at once sent through another:

| the second gateway | before | now |
|---|--:|--:|
| was left idle | 19 of 20 founded a second object | 0 of 20 |
| first answered a query, and so caught up | 0 of 20 | 0 of 20 |

The first try at this gave 0 of 20 both ways, and seemed to refute the guess. A client's first write asks its gateway for the latest version, which ends the lag. The test now sends an earlier batch through that gateway.

The other fault needed no lag: [a new id could repeat a distant seed's](bugs/new_id_repeats_a_distant_seed.md), or a distant live detection's.
Each earlier fix had added one more reason to look ids up: an upsert, a replacement, a retraction, a withdrawal.

## The options

1. **Look every new id up.** No index says in which cell an id lies, so each group would ask the whole sky. Two racing groups would still both find the id free.
2. **Keep the range of the ids that may have no live row,** such as seeded and retracted ones. That is cheap. But it keeps the list of reasons, and two live detections with one id still found two objects.
3. **Keep ranges of all used ids.** If a visit's ids alternate among its detectors, all its batches have nearly the same range. Each would be looked up, and each commit would void the others.
4. **Keep the latest ids exactly, and older ones as ranges.** We chose this. Only this one was built.

## The rule

The ledger [notes every id that comes into use](../crates/ledger/src/used_ids.rs), whether by a seed, by the store's numbering or by `new_id`. It never asks why an id might come again.
A gateway looks up the new ids that its view shows may have been used. Its entry lists all its new ids, and is void if any may have come into use after that view.
So a stale view costs another attempt and never a wrong answer. A seed's commit is judged by the same notes.

The lists of the last 2,048 batches are kept, up to 1 MiB. Older ones become at most 1,024 ranges, and the narrowest gaps are closed first. A catalog without `new_id` keeps no lists.
The queue for turns goes by place, and an id can be taken anywhere. So a group that has lost for its ids queues for the whole sky, if it has to queue at all.

An id is free again once its object has been withdrawn or merged away, as before. The look-up then finds nothing.

## What it costs

Sixty threads sent 30 visits of 60 batches, each of 50 rows that all found objects, to a local cluster of five nodes. These are the servers' processor seconds, from one run each of an unoptimised build.
The machine was overloaded, and more so for the second column, so compare within a column.

| ids | before | now | look-ups now |
|---|--:|--:|--:|
| no `new_id` | 18.1 | 23.7 | 0 |
| rising by visit and detector | 19.8 | 22.9 | 0 |
| alternating among a visit's detectors | 21.1 | 21.6 | 0 |
| random | 21.7 | 27.2 | 0 |

No group was settled twice. But those 1,800 batches do not fill the lists. With 80 visits, alternating ids still needed no look-up, and took 64 s. Random ids needed 2,197 in 3,675 groups, and took 180 s.
That cost grows with the number of objects, and the guide warns of it. It is the price of the rule. To end it would take an index of the objects' ids that does not go by cell.

## The rest of the path

Withdrawals, upserts, merges, seeds and retentions were read for other decisions that rest on a gateway's view and are not judged again. There was one.
Before a catalog's first visit, a merge moves the kept object to the mean. A first visit with `position="first"` could commit far away between the merge's look and its commit,
and the merge then differed from a replay. Its entry now says which placing it used.
