# The records of older batches move to files

## The problem

Every batch left a record of about 500 bytes in each gateway's memory, and of about 100 in each checkpoint. At 1 GiB of them, ingest was refused for good.
That was some three million batches, or two weeks of one camera. [A trial](bugs/millions_of_keys.md) near the limit had taken a gateway to 2.1 GiB.

Many things also went through every record: each expiry, each query with a filter on ids, the planning of each SQL join, the list of catalogs, the console's summary and each ingest without a key.

## The design

The ledger keeps a catalog's latest 1,024 to 2,048 records, or those of the last ten seconds if they are more. The steward writes the older ones to two segments, and one entry swaps them for the records.

- **A file of records** is in order of version. It serves `batches` and `follow`. Each record has the totals of all before it, so one read gives a version's digest and count of rows.
- **An index** has a 64-bit hash and a version in each row. Each batch is there under its key and under its fingerprint. The record has the whole key, so equal hashes cost only a read.

Four files of one level are merged. An index of over 200,000 rows is then divided in four by hash, and files of records stop at 16 MiB. So no merge grows with the catalog, and a look-up reads one block of up to three files for each level.

**Only one piece of code judges a key.** A gateway puts what it has read back into its own copy of the state, and calls the functions that it always called. Its entry carries the same findings, and each follower puts them into the state for just that entry.
`Catalog::batch` fails for a key that has not been looked up. So a caller who forgets to look gets `Unavailable`, and never "unused".

**The race.** A look-up says which version it reached. "Unused" counts only if nothing after that version has been filed, for then the ledger itself still has any later use. Otherwise the commit is void, and the gateway looks again.
The steward files only what it saw five seconds earlier, so that this stays rare at any rate.

## Where this departs from the plan, and why

None of the alternatives was built, so the reasons are arguments and not measurements.

| the plan | what was built | why |
|---|---|---|
| records go in each log segment's pack, and the ledger has only hashes | whole records stay in the ledger for some seconds | every route, loads and old stores get one path, and a quick resend reads no file |
| files sorted by hash, in 16 shards | records by version, and a thin index | history needs the order of versions, and merges of the index then move 32 bytes for each batch |
| shards on many nodes | a catalog's whole index on three nodes | one call serves any number of keys. Ten years of a camera put 22 GB there |
| look up beside the storing | look up at admission, shared by concurrent batches | a repeat is read with its first columns and stores nothing, which must be known before its rows are read. It costs one more call in turn |
| a client's key carries a version, and needs no look-up | a key whose numbers are above all filed ones of its pattern needs none | pipelines make their own keys, such as `visit-812/17`. The ledger keeps the highest numbers of 32 patterns |
| name a history by random ids, and delete the digests | digests keep their values | clients hold results across an upgrade, and copies of a folder must still be told apart |
| the range of ids in each segment | 16 ranges for each file of records | it is only a hint, and this changes no segment |

Keeping the digests has a price. A query at an old version reads one record of each catalog that has filed since, so it fails if that file has no copy left, even if it asks about another catalog.

We thought of a Bloom filter on each gateway. At ten bits for each key, that is 900 MB after ten years.

## What else grew

`Catalog::having`, `expire`, the summaries and SQL's estimates now use the totals, or only the records in the ledger. Records are shared behind `Arc`, so a commit no longer copies its neighbours in the map.
We expected to change `Tonight`, `Entry::Waits`, the groups' verdicts and the calendar too, but all were bounded already: at 10,000 batches, 10,000 waits, 4,096 groups and 256 marks.

**Retractions still grow**, at about 200 bytes each, and each query goes through those of its catalog. They can leave only when each segment says how far it has been purged. A pipeline that replaces every batch will meet this.
The list of files grows too, by about one file for 35,000 batches.

## The checks

The simulation keeps one to four records, and divides an index at 4 or 30 rows. It also holds up a commit until its rival for the key has been filed. Without that, only 11 of 360 runs met the race.

| planted bug | seeds of 60 that caught it as a key used twice |
|---|--:|
| a look-up never grows old | 14 |
| one file of the index passes for empty | 18 |

`mishaps/keys.rs` makes 500 random calls on two sites, of which one files everything and is restored halfway, and the other files nothing. Every answer must be the same, messages and digests included.

The first 60 seeds passed while every filing was void, because the ledger counted a file's heading as a record. Only the tally showed it. The test of seeds now demands filings, merges and divisions.

Filing also hid an older planted bug. A group that counts copies from before a roll-back was caught by 7 of 40 seeds, where 20 had caught it when it was written.
A filing could overtake the group's look-up while it was held up, and so void it for another reason. A filing now waits behind a held entry, and 15 catch it. Other changes came between those two counts.

## What was measured

`skyweave bench age --local-nodes 3 --racks 3` ran once, with random keys and its data in memory. The nine processes and the senders shared three cores with other tests, in a build at opt-level 1, so its waits mean nothing.
It was stopped at about 540,000 batches, and the second column was read from the logs and from the operating system. **The target of ten million batches has not been run.**

| | at 100,000 batches | at about 500,000 |
|---|--:|--:|
| the checkpoint | 1.14 MB | 0.99 MB; all 34 were between 0.88 and 1.37 |
| the largest gateway, without mapped files | 137 MiB | 81 to 97 |
| the largest node, likewise | 120 MiB | 157 to 175 |
| calls to look up keys, for each batch | 0.34 | |
| a gateway's restart | 264 ms | |

By the old arithmetic, 500,000 records would have taken 50 MB of each checkpoint and 250 MB of each gateway. We did not find out why the largest node grew.
A look-up served about three batches, so random keys cost more than one call for each group.
