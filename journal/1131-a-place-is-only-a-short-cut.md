# A consumer's place is only a short cut

## The problem

The consumer of Kafka lost alerts in three ways. It skipped to a low watermark that librdkafka had got wrong. It took its own late commit for proof that a topic was the same. And it made a landmark of the very message that it was about to trust.
It also blamed sound alerts for mistakes in its settings. Each of six earlier faults had been patched where it showed, and these were their neighbours.

## The rule for places

Reading again is now [always safe](1130-the-commit-decides-whether-an-alert-is-new.md). So a place counts only if two things are shown, and otherwise the partition is read from its beginning.

- The store still has the catalog's newest batch of that moment, and the partition's chain still ends where it did.
- The topic still has the last message that was read, with the same offset, time and checksum.

Both are in the note of the committed offset, which every partition now has, even an empty one. If the note is missing or behind, the last stored row gives the place, and its id is the landmark.
That is also how a place of release 0.6 is checked. Only if all its rows were retracted and have expired is its offset believed unchecked, because nothing else would keep those alerts out.

Before each round the landmark is fetched again. If retention has taken it, the partition's very first message must be one that has just arrived, or one that is still to come.
The guesses about compaction, the seek under a running consumer and both uses of watermarks are gone. A landmark that compaction has taken costs one reading of the partition.

## What librdkafka's source says

| what we had assumed | what it does |
|---|---|
| A query for both watermarks fails if either request does | The second answer can overwrite the first one's error, and the high mark is then given as the low one too. We now ask for the oldest offset alone, with `offsets_for_times` |
| `OFFSET_BEGINNING` asks the broker | `rd_kafka_offset_reset` uses the start of the log from the last fetch, if it has one. After a topic is made again that is too late, so we always give a number |
| A failure of authentication means that the broker refused | Every failure of a handshake has that code. The local cause is only in the text, after `failed: ` |
| Idempotence keeps the order | Only among the messages that succeed. `enable.gapless.guarantee` stops the producer at the first failure |
| Patterns of topics are Python's | They go to the C library's `regcomp`, which has no `\d` |

## The rule for blame

A message that is not Avro, or is damaged, is bad under any settings. One that lacks the named detection, id or position might be sound under others, and so might one that the store refuses.
Those are blamed only if the same settings have worked for another message. The proof is a hash of the settings in the note, so it survives a restart and ends when they are changed.

| without a proof | why not |
|---|---|
| Stop at once | One odd message in one partition would stop a first start, though sound ones come a moment later |
| Wait for a sound message for ever | A misspelt name would look like a quiet night |
| Read on until one is found | A misspelt name would be reported after the whole backlog |
| **Hold the round for five seconds, or until it is full, and then stop** | Chosen. Nothing has been skipped, and a restart tries again |

The store cannot be asked whether it would take a row without storing it, and a bad message must be reported before a later alert is stored. So up to four refused messages are reported without a proof, but no offset is committed until one is stored.

## What we guessed wrong

We first reported bad messages inside the block that catches the store's refusals. With no topic for them, the error that should have stopped the consumer was taken for a refusal, and the message was dropped. An existing test caught that.

We also thought that `enable.gapless.guarantee` was only a setting. It makes a refused message a fatal error, and confluent-kafka's `flush` can then raise a `SystemError` or a bare `KafkaError`, or wait for a message that is never sent.
The reports of the messages that are purged can also come before that of the cause. So we wait with `poll`, and pass over those reports.
