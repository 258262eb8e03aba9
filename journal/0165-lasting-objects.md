# Lasting objects are settled before the commit, and numbered by it

## The problem
A pipeline that matched a visit and then stored its new objects made 100 objects for 50 transients when two senders raced.
Ids must equal a replay in version order and rise with age, and yet distant visits must not wait for each other.

## The design
Objects are the rows of a companion catalog, `NAME@objects`. Flushes, merges, repair and back-ups needed no new code for it.
A gateway matches a group with the companion, settles its batches in order, and stores two log segments in one file.
`Entry::Associate` commits both, unless the companion has gained a segment near the rows since the match.

## Where ids come from
These were weighed by reasoning. Only the last was built.

| option | why not |
|---|---|
| the gateway counts on from the objects that it saw | any two groups that found objects conflict, wherever they are |
| each gateway reserves a range | ids no longer rise with age |
| commit the objects, and then the rows | a crash between the two leaves objects that no replay has |
| founders are marked rows of the catalog itself | retracted rows could never be purged, and a match would read every detection |
| **the file has -1, -2 and so on, and the entry adds the count so far** | chosen |

So a log segment is translated as it is read: by `WithObjectIds` for queries, and by `run_of_logs` for a flush. Block bounds and
id tables of that column must be translated too, or a search by `object_id` would skip the newest rows. Every batch with objects
is therefore a log segment, however large, which is where the limit of 64 MiB comes from. The new objects take a version of
their own, just before their group's. That [was wrong](bugs/objects_run_ahead_of_their_batches.md), and each batch's now take one.

A group is committed whole or not at all, because later batches may use the objects of earlier ones. If one is at fault, the
gateway tries the two halves apart.

## A wrong guess: footprints are fine enough
Footprints have cells of half a degree. With 8 visits of 189 detectors of 50 rows, on 6 local nodes, neighbouring detectors on
different gateways voided each other although they hardly shared an object.

| | groups | worked out again |
|---|--:|--:|
| footprints alone, two runs | 160, 145 | 136, 128 |
| the gateway also checks the keys of the new objects, one run | 110 | 0 |

The entry now carries the keys of up to 4,096 new objects, and each process remembers the last 256 such lists. If they account for
every new object, and none is in reach, the gateway proposes the same files as of the newer version. The ledger's rule is unchanged.

## What is not known
The rate. These runs used an unoptimised build on a machine with a load average of 200 to 1,270. Batches a second, with objects
and without, were 332 and 602, then 432 and 717, and with the check of keys 64 and 221. The load rose sixfold before that last
pair, so it shows neither a gain nor a loss. 1,200 a second has not been shown.

[A finer rule in the ledger](0166-how-near-is-near.md) has since replaced the check of keys, and gateways now [take turns](0167-turns-for-objects.md).
