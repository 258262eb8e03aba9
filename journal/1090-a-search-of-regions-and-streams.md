# A search of regions and streams

## The question

The changes from `5487fdfb` to `d140e7b2` added sets of regions, the two Kafka commands, partial reading of HATS catalogs, the rule that an id names one object,
compressed entries, and gateways that turn patches away. This was a short, independent search of them for lost data, wrong answers and leaks of private tables.
It read the code for suspects, and tried each on the optimised programs. Kafka was librdkafka's mock broker throughout.
This entry describes `d140e7b2`, and says nothing of later fixes.

## What was found

Every fault that loses or misstates data is in the Kafka commands. Most need two unusual events together.

| | how to see it | what happens | why |
|---|---|---|---|
| 1 | Store offsets 0 to 9. Move to a mirror that has only the last three alerts, let the consumer pass over them, and stop it. Send more in transactions, so that a mark falls at offset 9, and start it | **Five of 17 alerts are lost**, with no warning | `restart_after` takes any committed offset as proof that the topic is the same, even one that was committed in the new topic |
| 2 | While a consumer runs at offset 5, delete its topic, make it again and at once send 20 alerts | **The first five are lost**, with no warning, in three runs of three | The last stored message is checked only when a partition is assigned. The existing test remakes the topic only while no consumer runs |
| 3 | Copy an embedded store's folder, retract a batch, publish that, and stop. Put the copy back and store two batches | **The first batch is never published** | The place's version is that of the retraction, but only its last batch is checked, and the copy has that |
| 4 | Retract a partition's last batch, or let `retain` do so, and expire it. Then add a match to the consumer's settings | **Withdrawn, retracted and aged alerts come back**, and one that was moved by an upsert is there twice | The offset is kept only in the batch's rows and in a note that a change of settings voids. The guide warns of this only for a topic that is made again |
| 5 | Send an alert with a column of the wrong type, and then a correct copy, in one round | The first is reported. **The correct copy is neither stored nor reported** | The sieve notes an alert as passed before the store has taken it |
| 6 | Consume three alerts of one star in one batch, with a match on their own catalog, and publish them | The first has two partners, the second has one, and **the last has none** | A receipt has each pair inside a batch once, and the publisher gives it only to its left row. So the answer depends on how batches were cut |

Three smaller things give an error rather than a wrong answer:

- `sky.search("gaia.csv")` now takes the name of that stored catalog for a file. The publisher fails on such a catalog too.
- `follow(rows=True)` of a saved result that has been renamed is `NotFound`, for it asks for the new name at the old version.
- The consumer's `[match]` has no way to ask for `Within`, so a broker cannot use the two new features together.

An Avro field whose only type is `null`, inside the detection's record, also made its message a bad one.

## What held

- **Versions of a set.** `Within` agreed with a search of the set at every version, through replacements, withdrawals, retractions, retention and expiry.
  Receipts kept their regions after the set was dropped and made again, after a restore, and after every server was killed.
- **Races.** On three gateways, 1,347 batches raced with 120 changes of a set, and every receipt had the regions of its own version.
  At the same time 1,645 visits and seeds competed for a few ids at random places. They made 240 objects, with 240 different ids.
  A set that was made, changed or dropped through one gateway was at once right through another.
- **Ids.** An id was refused if it belonged to a seed, an upserted seed, a seed in parts or the object of a retracted batch, also at both ends of the 64-bit range and after a restore.
  The id of an object that was withdrawn or merged away may be used again.
- **Left rows.** `Within` was right for saved results, tables, objects, merged ids, upserts, replacements and changed columns. With five of seven nodes dead,
  it marked the same missing sky as a search did, and refused if the set itself was out of reach.
- **Privacy.** Another user and a narrowed token learned nothing of a set from a match, a receipt, `follow`, a repeated key or an error. `unshare` closed the earlier receipts too.
- **Files.** MOCs of both versions agreed with mocpy. Lists of pixels, masks, maps of counts, MOCs of time and galactic maps were refused.
- **HATS.** Four catalogs were written by LSDB: a plain one, and ones with negative RA, with 32-bit positions and with no ids. For each, 20 searches agreed with the stored catalog,
  and 17 statements agreed with the whole table in memory. Those had joins, outer joins, subqueries, windows and a `WITH` that is read twice.
- **Kafka on a cluster.** While two nodes and then all servers were killed, 600 alerts were stored once and published once, with the right matches and objects.
  A full quota stopped the consumer, and did not make its messages bad. Changes of schema widened columns or were reported.

## What was not covered

- No real Kafka broker was used. The second fault may show differently there, since real topics have ids.
- No store of an earlier release was opened. A cluster that only acts as the release before took regions and named objects correctly.
- Compressed entries and the turning away of patches were read, and gave no suspect. No gateway was made busy enough on purpose to turn a patch away.
- HATS catalogs were read only from a disk. The code for those on a server was only read.
- Real maps from observatories, sets near their limit of memory, the schema registry, partitions of the network and lost disks were not tried.
