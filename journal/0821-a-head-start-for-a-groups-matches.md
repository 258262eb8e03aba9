# A head start for a group's matches

## The problem

A batch with objects made up to nine round trips in turn: the sender's, two for its objects, two for its copies, two for its commit, and two for its tables. On real machines, "associating" was its longest phase, at 100 ms of 223 ([0770](0770-where-the-time-goes.md)).

## What associating waited for

That phase was everything from the end of sorting to the start of staging. It is now shown as three. These are means from the runs of [0820](0820-the-gateway-matches-the-tail.md).

| ms | before | after |
|---|--:|--:|
| `gather`: waiting for the group to leave | | 26, 25 |
| `turn`: joining its rows, and waiting for an earlier group nearby | | 5, 5 |
| `associate`: the rest of the search, and settling | | 28, 24 |
| all three | 68, 57 | 59, 54 |
| `match`, after the commit | 57, 50 | 20, 17 |

**It was not turns or redone associations.** Of about 1,200 groups, at most one waited for a turn, and 0 to 19 were redone. Nearly half of the phase is the group staying open, and at 600 batches a second that was set to 50 ms.
The rest is one round trip and three hand-offs between threads, each of which waits for a core on a full machine. We have not seen these three phases on real machines yet.

## The rule

Parts may be divided by version as well as by place. So a group searches everything up to the version that its gateway knows **when it leaves**, and afterwards only what has come since.

- **Tables** are searched beside the staging, with the next versions standing in for the batches' own. After the commit, the newer rows are the group's own log segment and perhaps a few neighbours'. A large batch that came meanwhile is searched on its nodes, by the same code.
- The early work is thrown away if it is not simply a part: if either catalog has other columns or is another catalog, if the right one has had a retraction, or if the bounds on moving rows have changed. A flush or a merge changes no version, and so does not matter.
- **Objects** are searched before the group's turn. Each attempt then adds only those that the ledger says were founded nearby since, which is nearly always none. A redone association no longer asks the nodes again.
- A table that has the left rows' `object_id` cannot be begun early, and neither can one with a prior.

The neighbours of the same visit often commit between a group's search and its own commit, and to fetch their logs would put a round trip back. An entry with objects already says where its rows are to a few arcseconds.
Each gateway now remembers that for the latest 128 log segments, outside its checkpoints, and fetches one only if a row may be a partner. Batches without objects have no such hint.

That leaves six round trips in turn with objects: the sender's, the objects', two for the copies and two for the commit. Without objects it is five.
To get to five with objects, their ids would have to be stored apart from the rows, so that staging need not wait for them.

## One request or two

The plan was to ask each node for objects and tables in one request. We send two, at the same moment.
A node answers a request's matches in turn and replies once. So one user's costly table would hold up the commit of every batch in the group, and of every later group nearby, while today a batch is acknowledged however long its pairs take.
The second request costs about one more call for each group. It prefers a copy that has no call under way, which then works at the same time.

## Which copy is asked

Ties between a cell's three nodes went to the first, so every gateway asked the same one. They are now settled by a hash of where the group's rows are. A patch keeps its node from visit to visit, and a field uses all three.
Of six nodes, the busiest answered 31% of the units in both runs before, and 23% and 28% after. An even share is 17%.

## Wrong guess

I began with the check that a direct visit uses, which throws its pairs away if anything nearby has changed. A camera's own catalog has always changed, so that would have helped only the reference tables.
