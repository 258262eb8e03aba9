# With 19 nights on one disk, two did not heal within 120 s, and a save timed out

**Found by** the independent search of commit 5aa71dc.

There is no script for this. It was seen once, in [the crowded trial](../0055-why-the-fault-tests-failed.md#the-nights-load-was-an-accident), and is L2 among [the promises](../../tests/promises.md).

## What is known

Nineteen clusters of about twenty processes each shared one disk. Of the 18 nights that ended, 16 passed. Two did not heal within the audit's 120 s, and in one of those a save timed out at 60 s.
No answer was wrong, and no row was lost. It made little difference how many cores a night had, for the disk was the limit: each small visit costs each of its nodes a file and a sync,
and so does each copy that repair makes of it.

Every machine of those clusters was slow at once. That is more than the rack and the one machine that are promised, and the 120 s are the audit's limit, not a promise.

## What has changed since

Repair [no longer waits for merging](flood_stops_queries_and_healing.md), which it did in that trial, and a save [leaves a disk that stands still](save_waits_for_one_stuck_disk.md).
Either may have had a part. The limits on small segments are not likely to help, since they are far above what one of those nights makes.

## What is not known

The trial has not been repeated, so this is neither proved nor refuted on the present code. A file and a sync for each visit is still what a visit costs, so on a disk that is
crowded enough, healing must still be expected to take longer than any fixed limit. [The starved nights](../../tests/audit/test_starved_nights.py) hold a milder case to the audit's limits in every run of the tests.

## Seen again, for want of cores

Night 800 of [the independent check](../0116-the-nights-before-9d90355.md#the-nights) flooded a cluster of `32c4edf` with small visits. Its disks were in memory, and all its processes were scheduled as one group,
on eight cores that they shared with a compiler. The machine's load average rose to over 1,000. While two members of the ledger came back with damaged disks, the other three kept losing their leader for about 50 s.
After a later wipe, over 60,000 segments waited for repair, errands timed out, and the steward was replaced twice. Health did not come within 150 s, but did once the flood had ended.
55 patient calls failed. No answer was wrong, and no row was lost. Starvation is the likely cause, but that is not proved.
