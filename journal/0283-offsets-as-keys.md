# Kafka's offsets as keys

A consumer that is restarted must store nothing twice. Keys do that only if the new run cuts the same batches as the old one.

| option | what is wrong with it |
|---|---|
| the key names the first and the last offset | After a restart more messages are waiting, so the batch ends elsewhere, has a new key, and repeats rows |
| batches end at multiples of 1,000 | The last alerts of a night wait until the next night |
| one batch for each message | It is right, but makes a version for every alert |
| write the planned end to Kafka before each batch | It takes a second durable write, and two runs at once overwrite each other's plans |
| the key names only the first offset (chosen) | It needs a column with the offset, and the right to read |

Two runs that end a batch differently now collide on its key. The loser gets a `Conflict`, reads where the stored batch ends, and goes on from there.
That also covers an attempt of a killed run that lands late. The key's offset is one past the last stored message, and not that of the next message, so every run makes the same key.

**What it was tested against.** The test uses the mock broker inside librdkafka 2.16. It also passed three times in three against Tansu 0.6.0, a broker that speaks Kafka's protocol,
with its store in memory. Apache Kafka itself has not been tried.

Tansu taught us something. Asked for offset 3, in the middle of a producer's batch, it began at 5 without an error. The example would have lost two alerts so.
It now stops at any gap in the offsets, and a topic that has gaps on purpose needs that check taken out. So against Tansu a restart can stop in that way, although none did in those runs.
