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

## Speed

Eight batches are read ahead on threads, and one thread sends them in order. The receipt's pairs are found a second time, since the store does not keep them.
The object is found by a match of the batch with its objects at 3", and more widely only if some are missing. A search by `object_id` would have to read all over the sky.

| JSON for a row of 101 columns, in microseconds | 20 rows | 125 rows | 1,000 rows |
|---|--:|--:|--:|
| `to_pylist` and `json.dumps` | 118 | 108 | 111 |
| casting each column to text, and joining them in Arrow (chosen) | 135 | 37 | 22 |

The first would have taken nearly a whole core at 8,000 alerts a second. It also writes a 32-bit 18.3 as 18.299999237060547.
