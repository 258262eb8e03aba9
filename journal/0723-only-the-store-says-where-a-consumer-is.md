# Only the store says where the Kafka example is

## The problem

The example kept its offset in memory, and at a start looked only at the last key. If a restored store took over the address, it went on from its memory, and 100 alerts of 301 were missing for good. If the topic was made anew, it skipped as many alerts as it had stored. It never read a partition that was added.

## What we tried

The first idea was to check before each batch that the last one is still there. That is not enough. `ingest` waits through an outage, so the batch can land in the restored store after the check has passed.

So a batch beyond a gap is allowed, and the gap is filled. The check comes after each batch, and every ten seconds. If it fails, or the store is unavailable, or the partitions have changed, the example forgets everything and begins as at a start.
A start walks the keys, and stops at the first batch that does not end where the next begins. It reads a batch only if its count of rows does not settle that, and always reads the last two.

A topic has an id, but old brokers lack it and old keys do not have it. So the example reads its last stored message again, and compares the alert's id. If that differs it stops, and asks for a `--label`. It could have gone on under a label of its own making, but a mirror of the same alerts at other offsets would then be stored twice.

It cannot notice a topic that is made anew while it runs and has passed the old offset before the next fetch.
