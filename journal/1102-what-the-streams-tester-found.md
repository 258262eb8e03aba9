# What a tester found in the fixes to Kafka and to visits

A tester who had only the documents spent half an hour on the merged fixes, and compared each scene with release 0.6.
All seven finds were made by fixes. None of the fixes' own tests had seen them.

| What went wrong | The wrong guess | The rule now |
|---|---|---|
| The publisher stuck at an expired batch that had lost a row, and the consumer missed alerts that Kafka had deleted | Two changes were each right alone: `search(batch=)` began to refuse such a batch, and the connectors took `NotFound` for "gone" | They ask for the last version that has the batch |
| Large visits were refused on disks that report no size, and on disks that have free bytes but no inodes | A greeting's `free_bytes` tells whether a write will fit | It only steers the route. If no route has room, or a second route meets a full disk, the visit is relayed, and the disks decide |
| With `evolve = false`, sound alerts went to the bad topic | The column `alert_NAME` belongs to the schema. In fact it comes and goes with the values | A round that differs from the catalog only by such columns may evolve it |
| A consumer that read thousands of retracted alerts again gave up each minute, and began anew | Only a stored batch is progress | So is learning that a batch was taken out |
| A corrected copy of a withdrawn alert was passed over | Once any batch has no identities, every expired withdrawal's ids count | Only ids within the range of those batches count |

We thought of always writing `alert_NAME`, so that the columns would follow from the schema alone. ZTF has `candid` twice with the same value,
so every catalog of release 0.6 with `evolve = false` would then have refused its next alert.

## What is left

- A cluster whose disks are all full now receives a visit's rows at a gateway before it refuses them, as release 0.6 did.
- The last rule is only narrower. If another sender's batch spans the alert's id, or ids are text, the corrected copy is still passed over.
  A withdrawal's record would have to keep the identities of the rows that it took.
- Two copies of an alert with an RA of 0 and of 360 in one round are both stored, in both releases.
