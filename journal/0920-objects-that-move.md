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

## What it costs

These are processor times of the `quick` build, on a machine that was full of other work. So they show ratios, and no waits.

**The camera.** `bench camera` ran for 24 s at 380 batches a second, on five nodes and two gateways, with and without `--mean-objects` in turn. Every answer was checked. The target was 1.3 times.

| seed | all servers, for each batch: plain | mean | ratio |
|--:|--:|--:|--:|
| 1 | 3.20 ms | 3.70 ms | 1.16 |
| 2 | 3.20 ms | 3.53 ms | 1.10 |
| 3 | 3.26 ms | 3.99 ms | 1.22 |

**A deep field.** One sender visited 500 stars 2,300 times, as fast as it could. The target was 1.5 times the cost after 20 visits, for which I took visits 20 to 39, or 10 to 39 on the cluster. **It is missed.**

| | finding the objects, early and late | processor time for a visit, early and late |
|---|--:|--:|
| embedded, at first | 5.6 and 37 ms, with 90 ms after 1,000 visits | 19 and 50 ms |
| embedded, with the first two changes | 3.0 and 4.9 ms | 13 and 20 ms |
| cluster, with the first two changes | 4.8 and 27 ms | 15 and 61 ms |
| cluster, with all three | 5.0 and 20 ms | 17 and 47 ms |
| cluster, with a plain radius | 1.2 and 2.6 ms | 11 and 16 ms |

1. A reader compared each log segment of states with every later one of tombstones. It now drops the rows that are hidden, and stops when none is left.
2. An embedded store put hidden rows apart only when it merged, which was once in 1,000 visits. It now does so after each flush. These two were measured only together.
3. A cluster flushes the states once 16 log segments cover one cell, and not 128.

I guessed that those flushes were slow because they give way to visits. Making them urgent changed nothing that could be measured, so that was taken out.

The cluster got about 20 visits a second, which is 40 times a real deep field's rate, and its flushes and sifting run about once a second. So it always had some tens of visits unsifted. A run at the real rate was not made.
What still grows with age seems to be the number of cells, for hidden states count towards a split, and each cell's unit names the whole tail with its tombstones. Leaving hidden rows out of that count is the next thing to try.

**Seeding.** Twenty million objects with shuffled ids took 10.9 s of processor time in an embedded store, and the same table took 8.6 s as an ordinary catalog. That is one run. A hundred million were not tried.
