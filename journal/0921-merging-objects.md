# Merging objects without rewriting their detections

## The problem

From a merge's version on, the duplicate's detections must show the kept object's id. Earlier versions and receipts must not change.

## The options

**Upsert the detections.** This would have used tombstones for everything, and readers would need nothing new. It was not built, for three reasons:

- The new rows would belong to the merge's batch. Retracting the visit that brought them, or its reaching the age of `retain`, would leave them behind.
- The detections must first be found. An object may have drifted, and a loaded history may put them anywhere, so every segment's index is asked.
- Each visit that adds a detection meanwhile would void the merge's look-up in a second catalog.

**Keep the pairs, and correct the ids on reading.** This was built. The objects themselves still change by tombstones: both are hidden, and the kept one's new state is the batch's row.
The ledger keeps each pair with its version, and the reader that already gives log segments their lasting ids applies them.

A row follows only the merges between its own version and the one that is read. A plain map from old id to new would have been wrong once a duplicate's id is seeded again, or a history is loaded with it.

## What it costs

- A query that does not read `object_id`, or a catalog with no merges, pays nothing.
- Otherwise each request to a node carries the catalog's list once, and each row that is read costs a binary search.
- `object_id = 17` still uses the column's index. It asks for the duplicates that may have become 17 too. My first version gave such a column no outline, which silently turned the index off.

The list never shrinks, so a catalog may have a million merged objects, and more are refused. Rewrites could apply the merges that are older than every kept version, and the ledger could then forget those. [That was built later.](bugs/millionth_merge_ends_merging_for_good.md)
