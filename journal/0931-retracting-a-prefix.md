# Retracting a prefix

## The problem

To keep twelve months, the store must retract as many batches as it takes. An ordinary retraction stays in every gateway's memory for good, and a cluster may have 16 million.
A camera that sends 189 batches for each of 1,000 visits a night would reach that in 85 nights. Each one also cost five rewrites of a packed block, on every gateway.

## The options

| option | the ledger, for that camera | a follower's work |
|---|---|---|
| Ordinary retractions, made in bulk | grows by 2.6 MB a night, and ends at the limit | for each batch |
| The same, forgotten once they have expired and been purged | levels off at 5.7 million, or 80 MB | for each batch |
| **One record for all batches up to a version** | 48 bytes every 10 s, joined once they have expired | constant |

These figures are computed, and only the last option was built. Batches come of age in the order of their versions, so what a retention has taken is always a prefix.
A `Lapse` says where that ends, with how many batches and rows it has. A record knows the totals of all before it, so the proposer reads just that, and no follower needs a file.

## What it costs

- Whatever lists retractions must now read records: `follow`, `batches`, and `group`, whose ids count retracted rows. A page of history has whole versions, so one lapse takes at most 4,096 batches.
- Lapses that have expired are joined, up to that size. The ledger then grows by one lapse for every 2,048 to 4,096 batches, or about 2 kB a night. A long-expired `retracted_at` may be rounded up for that.
  A follower that is so far behind would get some retractions twice, so its cursor names the last batch that it has been told of.
- Keys stay used, so the key files still grow. To forget them would let a very late repeat store its rows again.

## Freeing the disks

A segment that has only lapsed versions is dropped by the ledger. One that also has later ones must be rewritten. To do that whenever the horizon moves would rewrite each cell's oldest segment 256 times in 30 days.
So a cluster waits until a quarter of its versions have gone. The new segment's range of versions then begins after the lapse, which says what is left to do, with no mark and no memory in the steward.

## Replacing many batches

`PackedMap::insert_all` writes each block once, and the stretches are added a run at a time, or made anew if the runs are many. That ends [the stall](bugs/replacing_many_batches_holds_up_all_visits.md) of large replacements.
The slowest visit beside four replacements of 10,000 batches each took 0.14 s in one run, where it had taken 0.65 s.

## A quarter of an hour

Five nodes took 45 batches a second, of 200 rows each, in one field. The retention was 30 s, and versions were kept for 20 s. This is one run, on a machine that was overloaded.

| minute | batches so far | rows shown | on the disks, MB | checkpoint, kB |
|--:|--:|--:|--:|--:|
| 2 | 5,401 | 290,400 | 847 | 349 |
| 5 | 13,507 | 292,400 | 673 | 532 |
| 8 | 21,616 | 297,600 | 934 | 561 |
| 11 | 29,733 | 301,600 | 999 | 552 |
| 14 | 37,844 | 308,600 | 971 | 577 |
| 85 s after the last batch | 40,392 | 0 | 24 | |

The checkpoint grows until the list of tonight's batches has its 10,000, which we first took for a leak. What is left on the disks at the end is about 600 bytes a batch, in three copies, and is presumably the keys.
While batches come, the disks hold several times what the rows take, and swing widely. Their peaks rose from 850 to 1,260 MB. All of that was freed afterwards, but we did not find out why they rose.
