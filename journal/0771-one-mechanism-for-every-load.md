# One mechanism for every load

## The problem

The benchmark had one sender, at one rate, on a healthy cluster. The failures that we most need to mend appear only outside that: a cluster that falls behind does more work for each batch, a backlog holds up live visits, and a stall takes a minute to clear.
Each was measured by a rough script of its own, which checked no answers. And five of ten runs of the camera on real machines left no record, because the benchmark wrote its file only after it had read every row back. Those were the worst runs, so the table flattered the build.

## The options

1. **A command for each load.** Each would need its own plan, sender and check.
2. **Several copies of `bench camera`, run by a script.** This is how the flood was first measured. Their fields overlap unless they share a plan, each loads a sky of its own, and no report can compare one user's waits with another's backlog.
3. **A list of feeds.** A feed is one camera, with a user, fields, a pace and perhaps an outage. We chose this.

Ten cameras are ten feeds, and an array is 1,200 feeds of one user with one field each. A surge changes a feed's pace, a flood adds a feed, and a catch-up gives one an outage. A stall changes nothing in the plan.
The check did not have to learn of any of these, because it already went field by field, and no two feeds share a field. It had only to learn that a batch may be answered twice.

## Choices that could have made a load easier

- **A backlog is made before it is due.** Making 57,600 wide batches takes the sender many seconds of processor time. Done at the end of the outage, that would have paced the backlog, and delayed the live visits for no fault of the cluster's.
- **The backlog shares its outbox with the live batches.** A separate connection would be a hint. If the client's own queue puts live visits behind a backlog, the load should show it.
- **A connection holds 640 unanswered batches.** Eight times the capacity for a minute is 860,000 batches of about 30 kB, which no sender can hold. The client sends 512 at once, so the cluster sees the same calls. If that limit of the client's is raised or removed, this one must follow.
- **Each camera has a catalog of its own, but a flood goes to its user's live catalog.** Limits such as that on log segments are for a catalog. A flood that had its own would never meet its user's live visits there.
- **The usual waits must stay.** The first quick visit after a stall proves nothing, for the flush that was put off comes later. Demanding that every later visit be quick would fail a healthy cluster, whose p99 is a visit to the galactic plane. So nine in ten must be usual for 10 s, and the report also gives all the waits afterwards.
- **A visit that the trouble catches is not usual.** At first a visit counted as before the trouble if it was due before it. But the one that is under way when a stall begins waits 15 s, and would be the usual p99. Every cluster would then have recovered at once.
- **The night could not be the load of large visits.** Its visits are made beforehand, and a minute at eight times capacity would be tens of gigabytes. `visits` makes each half a second before it is due, and again for the check.

## When the cluster goes away

A batch whose outcome is unknown may be in later answers or not. If the cluster is gone, nobody can say which. Taking it as not stored would call right answers wrong, so its field is reported as not checked, and the other fields are checked as usual.
The stored rows are now read field by field, so that each read can have a time limit. A count of each catalog catches a row outside every field, which the one whole read used to do.
