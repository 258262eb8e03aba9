# Objects that move, and that a survey can seed

## The problem

`associate=1.0` left each object where its first detection was, numbered the objects itself, and took no others. Tried as Rubin's pipeline would use it, twenty visits of 20,000 stars
with 0.3" of scatter made about 30,700 objects. A survey could not bring the objects of its last release, keep a faint detection from founding one, or load an export again.

All of that has to keep the one promise that no peer makes: however senders race, the result equals a replay of their calls in the order of their versions.

## Where an object's state lives

| option | why not, or why |
|---|---|
| A fixed place in the sort order, with the mean as an offset | An object may drift any distance, and a merge or an upsert moves it across the sky. Every reader would need a widened search, with a bound that only grows. It was not built. |
| Work the objects out from the detections when they are read | Withdrawing a detection must change no object, and retention deletes detections. A deep field would be read whole for each visit. It was not built. |
| The ledger lists the rows that are superseded | A camera supersedes tens of thousands of rows a second, and every gateway follows the ledger. It was not built. |
| **A new row at the new position, and a [tombstone](0910-hiding-rows-with-tombstones.md) on the old** | An object is always an ordinary row where it really is, so regions, margins, matches and back-ups need nothing new. It costs two more log segments for each group, and their flushes. |

A group's three log segments go to the same nodes in one request, and one entry commits them. Each batch still gets its own version, so every state in between is kept.
A tombstone names an id and a position and no version. That lets a later batch of a group hide what an earlier one made, although neither version is known when they are stored.

## The rule for races

An association read the objects within its radius. So it is void if any object **near its rows** has changed since, and each entry notes where it changed any: the old positions and the new.
Within a group, only an object that one of its batches has touched can move, and those were all found. So one search serves the whole group.

A seed, an upsert, a merge or a withdrawal read objects **by id**. Ordinary withdrawals are void if a later batch has ids in their range. Under a camera every batch changes objects of every id, so those would never win.
An edit of objects is judged in two halves instead:

- The objects that it found are judged by position, as an association's are.
- The ids that it did not find are judged by range, against the ids that have come into use since. Only foundings and seeds add to those.

Edits take turns with associations through the same queue. One that has lost for the sake of an id asks for the whole sky, because a new object may be anywhere.

## Ids

A group's log segments are stored before the ids of its new objects are known, so they hold -1, -2 and so on. A survey may seed negative ids. The numbers now count down from the least id among the group's candidates, which the entry records.

The store's next id is above all that have been brought. My first thought was `max(highest, last) + 1`, with the leap of a restore added once. That gives one id to two stars: a store is lost after it was seeded with 10^18 and gave 10^18 + 1,
and the restored store is seeded with the same release. So the leap is added whenever a brought id overtakes the store's own.

A seed must not repeat an id. Up to a million ids are looked up by their index. A larger seed, or a load in parts, is checked in passes of 16 million ids, by the part that makes it whole. Objects whose batches have no id in its range are not read.

## Smaller choices

- A catalog that a plain radius began keeps three columns, and writes no states. One that a seed or an `Associate` began is *tallied*, and stays so even for batches with a plain radius. Otherwise its counts would be silently wrong.
- Seeds may always add columns or leave some out. The objects exist before the first seed between visits, and nobody would expect to ask for `evolve` there.
- Objects have no motions. A column such as `pmra` is kept, and is not used. The bounds by which moving rows are matched list outliers by position, which a drifting object would escape.
