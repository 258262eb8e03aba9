# One charge for a batch

## The problem
[Three bugs](bugs/margins_of_small_batches_pass_the_quota.md) came from weighing a batch in one way when it came, in another while it was stored, and in a third when it was retracted.

## The options
| option | why not |
|---|---|
| charge a small batch for the margins that it will get | They depend on the tiling at its flush, and each later split adds more |
| count segments, without their margins | A merged segment does not say which of its bytes are whose |
| keep each charge in the batch's record | Records are in key files and in entries of format 11, and neither may change |
| **list each batch's charge in the ledger, and count a table as their sum** | chosen |

The list was once limited to 4,096 batches of 16 KiB or more, to bound it. [Packed](0641-what-the-ledger-keeps-of-what-has-gone.md), it can have them all. The least charge of 256 bytes bounds it by the quota: a GiB holds 4 million batches, whose list takes about 20 MB.

A batch's bytes are shared between its rows and its margins' over the whole batch. Our first thought was to do so in each segment, but then a few wide rows beside a margin of many narrow ones would cost next to nothing.

## What is still an estimate
Earlier releases kept no charges, and back-ups have none. At such a table's next batch, each segment of just one batch is listed under it, and the rest are pooled. A pooled batch frees its share by rows. Nothing joins that pool afterwards, so the error cannot grow, and it is gone once all of them are retracted.
What only old versions keep is still read from the segments. Entries of format 11 are judged as before, margins and all.
