# A batch replaces others in one version

**The problem.** To change to a new release took an ingest and a retraction. In one order, visits in between got two counterparts for every star.
In the other they got none.

**What was built.** A commit lists the keys that it replaces. The version that publishes it retracts them, by the same record that
`retract` writes, so snapshots, receipts, expiry and back-ups needed nothing new. A load keeps the list until its last part is in.
One thing did assume a single change for each version: the comparison of two back-ups' histories.

| question | choice | the other choice, and why not |
|---|---|---|
| A key that the catalog does not have | `NotFound` | To ignore it would let a typo double the catalog |
| A key that is already retracted | `Conflict` | To ignore it is friendlier after a retraction by hand. But of two senders that race to replace one release, both would then stay |
| A repeat that names a key which the batch did not replace | `Conflict` | A receipt would say that something was done which was not |
| A repeat that names none | Its receipt | As with `match`, a repeat need not say everything again |
| A batch that is newer than the sender's version | The attempt is outdated, and the client tries again | Otherwise an attempt that lingered could commit after its call had been told `NotFound` |
| The receipt's matches with its own catalog | The replaced rows are gone | They are a query at the batch's version, like all receipts |

A batch that replaces others is always relayed by a gateway. It is rare, and is usually too large for the direct route anyway.

**Independent check.** A reviewer who wrote none of this found no version with both batches or neither. The trials had two senders that raced
to replace a reference catalog while six others matched with it, a load that named the old batches only in its first part, an empty batch,
repeats, and a drop between two parts. `batches` and `follow` gave the retractions and then the arrival, in one version.
One message misleads. If a batch that a load is to replace is retracted between two parts, the next part is told to leave it out, which a load
cannot do. The remedy is to retract the load and send it again.
