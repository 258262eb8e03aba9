# Publishing rows to Kafka

## The problem

A broker's own publisher, made of `follow`, `receipt` and `search`, handled 87 batches a second while the sender stored 884. Each site also had to decide for itself what a restart repeats.

## Where its place is kept

| option | why not |
|---|---|
| Kafka's transactions, with the place as an offset inside each | Readers would see each row once. But the only broker that we could test with does not hide aborted transactions, so the promise could not be checked. This is the next step once there is a real broker |
| A file beside the publisher | It is lost with the machine |
| The last message of each partition | It does not show that the other partitions have all of that version |
| **A note on a committed offset, saved after a flush** | Chosen. A kill repeats what was sent since the last save |

Kafka forgets such a note after a week with no commit. Beginning again from the first batch would then flood every reader, so a topic that has had messages and no note makes the publisher ask for `since`.

The note has the last batch as well as the version. A version alone says nothing after the folder of a store has been swapped for an older copy, which gives the same numbers again. The publisher then goes back to the last batch that is both lower in version and older in time.
At first a retraction moved the version on too. An independent search showed that an older copy could give that number to a new batch, which was then skipped. So only a batch moves the place.

## Speed

Eight batches are read ahead on threads, and one thread sends them in order. The receipt's pairs are found a second time, since the store does not keep them.
The object is found by a match of the batch with its objects at 3", and more widely only if some are missing. A search by `object_id` would have to read all over the sky.

| JSON for a row of 101 columns, in microseconds | 20 rows | 125 rows | 1,000 rows |
|---|--:|--:|--:|
| `to_pylist` and `json.dumps` | 118 | 108 | 111 |
| casting each column to text, and joining them in Arrow | 125 to 135 | 37 | 19 to 22 |
| the same, with all columns of one type in one call (chosen) | 66 to 84 | 26 to 33 | 18 |

The first would have taken nearly a whole core at 8,000 alerts a second. It also writes a 32-bit 18.3 as 18.299999237060547.

## From topic to topic

`bench/streams.py` offered 8,000 alerts a second for 20 s. The cluster was an optimised build, and the client was at `opt-level=1`. The machine's 32 cores were shared with other work, and every answer was right.

| load of the machine | consumers | alerts a second, published | stored | µs an alert: consumer, publisher, cluster |
|--:|--:|--:|--:|---|
| 117 | 1 | 5,382 | | 56, 92, 503 |
| 109 | 1 | 5,617 | | 61, 96, 533 |
| 115 | 1 | 5,048 | 6,310 | 65, 100, 553 |
| 115 | 2 | 4,609 | 7,539 | 59, 99, 524 |
| 217, with the last row of the table above | 2 | 3,206 | 5,621 | 62, 101, 539 |
| 228, with an optimised client too | 2 | 4,009 | 7,468 | 54, 95, 538 |
| 265, likewise | 2 | 4,527 | 7,399 | 53, 88, 495 |

So the target of 8,000 was not shown. The publisher is the first limit, because it is one process. Making and sending the messages takes about 45 of its 100 µs. We take the rest to be its four calls for each batch.
We guessed that fewer calls into Arrow would spare it waits for the GIL. The last run could not show that, under twice the load. The gain is real only for small batches, as the table of JSON shows.
The next step would be one call that gives a batch's rows, pairs and objects together.

| with kills at random | alerts | consumers killed | publishers | racks | stored twice, missing, wrong or out of order | published again |
|---|--:|--:|--:|--:|--:|--:|
| 500 a second, two consumers | 30,000 | 5 | 3 | 4 | 0 | 180 |
| 1,000 a second, three consumers | 100,000 | 21 | 6 | 13 | 0 | 2,539 |

A served store was also twice replaced by a restored one while both commands ran, and all 3,000 alerts were stored once and published.
With confluent-kafka 2.6.0, the consumer died of a segmentation fault in four runs of four when its topic was made again. So the extra asks for 2.16, with which the tests run.
