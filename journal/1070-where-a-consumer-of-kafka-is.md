# Where a consumer of Kafka is

## The problem

The example stored ZTF's alerts exactly once, with keys that named each batch's first offset ([0283](0283-offsets-as-keys.md), [0723](0723-only-the-store-says-where-a-consumer-is.md)).
A trial as a broker found it of little use. It stopped at a bad message, at any gap in the offsets and at a topic that was made again. It committed no offsets, and two copies could not share a topic.

Gaps are what break its keys. It told a whole chain from a broken one by `start + rows == next start`. With transactions or bad messages that fails for every batch, so each start would read every batch.

## The options

| how to keep the place | why not |
|---|---|
| Kafka's committed offsets | They and the store cannot change in one step, and a restore does not take them back |
| The first offset as the key, as before | See above. It also needs code to fill a gap up to a batch that landed after a restore |
| A marker batch that each batch `replaces`, as a compare-and-swap | No batch could ever land after a gap. But it doubles the commits, and every follower sees a retraction for each batch |
| Upserts by id | A look-up over the whole sky for each batch, and objects count a detection again |
| Kafka's id of the topic in the key | Brokers before 2.8 have none, and a mirror of the same alerts would be stored twice |
| **A key that is a hash of the batch before, and a look for each alert before it is stored** | Chosen |

The hash covers the earlier batch's key, version and number of rows. Two runs that stand at the same batch make the same key, so one of them gets a `Conflict`. A batch that lands after a restore hangs on a link that is gone, so it is simply not in the chain.

The look is a match of the alerts with their own catalog at a milliarcsecond, and a comparison of ids. It was first meant only for a topic that had been made again. Turning it on always deleted four special cases:
filling a gap, passing over a late batch, a `--label` for a new topic, and reading the example's keys. Each of those is now "read it again".
What it costs is that an alert that was withdrawn or retracted comes back if its partition is read again. So the consumer reads again only when its last stored message is no longer in the topic.

| the look, for 300 alerts spread over 900 square degrees, on five nodes | processor time in all roles |
|---|--:|
| a plain match | 44 ms |
| with `id BETWEEN` the least and the greatest of the batch | 13 ms |
| for comparison, storing them with two matches and objects | 50 ms |

The committed offset carries the last link as a note. A start then needs a few look-ups by key, and lists the catalog's batches only if the note is missing or wrong.

## What we guessed wrong

**That a running consumer would be told of a new topic.** We deleted a topic, made it again and refilled it while the consumer was paused. With 5 alerts in place of 20 it got an error, and began again. With 20 or 50, librdkafka went on at offset 20, and 20 alerts were lost without a word.
Now each round first fetches one earlier message of each partition again, on a second client. Asking for the topic's id would be cheaper, but needs this as a fallback anyway.

**That batches are only a matter of speed.** An object takes one detection of a batch. A consumer that catches up has many visits of one star in a batch, and each would found an object.
Batches are now cut before any alert that is within twice the radius of an earlier one, which makes the objects those of alerts that come singly. Cutting by the visit's time would need a column that not every survey has.

An independent search then found the same of a match with the catalog itself. A pair inside a batch goes to one row only, so a star's later alert had no partner. The cuts now heed that radius too.

**That a change of settings should give bad messages another chance.** The committed offset was trusted only under the settings that had made it. If the last batch had been retracted and had expired, nothing else showed where it ended. So adding a match read the partition from its beginning, and withdrawn alerts came back.
The offset is now always trusted, and without it the consumer goes on after the last batch that is left.
The search also showed that a committed offset is no proof of the same topic. After a move to a mirror that had given only repeats, a restart took a gap at the old offset for compaction, and skipped 5 alerts of 17. Only an offset beyond the last stored message now counts.

**That the first copy of an alert is the one that is stored.** A round remembered the alerts that it had seen, and dropped later copies. If the store then refused the first, a corrected copy was neither stored nor reported.
A thread now only claims its alerts while it stores them, and what is left after a refusal is compared with the store again.

**That keys keep all runs apart.** They do so within one chain. A run that is paused during a restore wakes on the lost chain, and can store what its successor has stored. Whichever batch has the later version is now replaced by one without the repeats, so the two runs cannot both yield.

## Whose fault a refusal is

If every refused batch were blamed on its messages, one misspelt column in a match would send a whole night to the topic for bad messages. If none were, one odd message would stop the consumer for good.
The store's words do not tell the two apart, so the consumer asks it. It sends the same columns with no rows. If that is taken, a row is to blame, and halving finds it. If not, it sends the columns of the alerts that are stored already. Only if those are taken is the new schema to blame.

## Decoding

Messages of one schema are joined into one Avro file in memory, for the reader that files have. So an alert has the same types and the same checks however it comes.

| microseconds of processor time for each alert | fastavro and pyarrow | the reader of files, at `opt-level=1` |
|---|--:|--:|
| 100 fields, by a registry, 1,000 at a time | 90 | 17 |
| the same, 125 at a time | | 43 |
| a file of 53 kB with 20 earlier detections and three images, 200 at a time | 1,700 | 205 |

Each call costs about 4 ms for the schema, which only small batches notice.
