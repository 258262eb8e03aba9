# Old rows are weighed before they are converted

**The problem.** A segment keeps the types that it was written with, and is converted as it is read. A null of a fixed size takes all of that size,
and a list gets one for each item. So a merge, a query and a batch could each turn 2 MB into 5 GB. Each had its own estimate, and none counted items.

| option | verdict |
|---|---|
| Limit what `evolve` may add to an item | It does nothing for catalogs that are stored already. Nor is any limit small enough, for a row may have a million items |
| Refuse whatever grows too much, in the conversion itself | Kept as the last defence. By itself it makes ordinary old rows unreadable, and the steward would plan the same merge for ever |
| **Work out the growth first, and divide the work by it** | Chosen |

`Growth`, in `batch/growth.rs`, follows from two types. Given the values, it counts their real items. Given only a segment's size, as the steward is, it assumes
that the segment is full of the items that grow most. A query uses it to size its pieces and its filters' steps, and takes its rows before it converts them.

A merge takes a cell's smallest segments, and ends at the first that does not fit. With a true estimate, one small old segment would have blocked all the larger new ones,
until senders were refused. So segments that could swell are set apart, and merged only with their like.

A sender's batch may have dictionaries and views, which no segment has, so it is still weighed by `unpacked.rs`. That now follows the catalog's type to every depth.

The reported merge now takes its node to 131 MiB, the refused batch takes its gateway to 13 MiB, and the refused row takes its node to 18 MiB. Each had passed 4 GiB.
