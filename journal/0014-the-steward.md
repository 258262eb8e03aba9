# The steward

## The problem

A lost disk's copies were never made again, so the promise of a rack and a node was spent once and for
all. Every visit stayed a segment in each of its cells. The log, its registers and every gateway's memory
grew with each batch, and what a dead gateway had staged stayed for ever.

Everything that mends this deletes something, and must be safe against a process that wakes from a pause
of any length.

## Conditions: in etcd, or in the state

| option | for | against |
|---|---|---|
| etcd compares registers (0007) | A refusal costs no entry | A register for each key, for ever. No way to say "these twelve segments still exist and the new copies are safe" |
| **the log takes anything, and applying it decides** | Any condition is plain code in `State::apply`, the same on both logs. The log can be cut behind a checkpoint | The proposer must read the log to learn its verdict, which a commit did anyway |

We did not build the first for the steward: one transaction holds 128 comparisons, and a round of merging
needs thousands. With registers gone, a bulk load's last part publishes it, and the commit has no retry loop.

It also parted a **version** from a log **position**. Otherwise each beat would have made a version, and
a restored catalog's rows could not have kept theirs.

## What may be deleted

- *Age alone* is unsafe, for a paused gateway commits afterwards.
- *A fencing key for each gateway* needs a list of gateways, and says nothing of queries.
- **One fence for the cluster.** Every pack is named for the epoch that it was written in, and an entry
  that names an epoch behind the fence is void. A sweep is then true for ever, however late it arrives.
  Queries use the same leases, so a gateway writes one entry for all its long work, and none for visits.

The epoch is the pack's and not the segment's. We first put it in the staging's id, and saw on paper
that a repair copy, which has an old id, could be swept between being written and being recorded.

Three more rules came from asking how the steward could destroy a cluster:

- A copy is never struck off because it *seems* missing. A node out of file handles would seem to lack
  everything. It is struck off only when the rest have just passed their checksums.
- A disk that comes back gets its old generation. If every machine boots with its disk unmounted, all
  look wiped, and the real disks would otherwise return as strangers and be swept.
- A disk is labelled with its node as well as its cluster, for the same reason when cables are swapped.

## Merging on each replica

Each of a cell's nodes merges its own copies, and the steward checks that their counts agree. The other
way, merging once and sending it twice, pays the network, which is the scarce thing. We did not build it.

The price is that replicas must be identical row for row, since a unit's left-over names rows by number
and may go to another replica. The sort is stable and the order of inputs is in the recipe.

## What failed

**Errands of a fixed size.** The first audit, on a machine with eight times more runnable threads than
cores, got no wrong answer, and three of its four nights failed to heal in 120 s. A round of 2,048
rewrites overran its 15 s, lost all its work, and was asked again just as large. Meanwhile the nodes that
had timed out were shunned, which moved their cells' segments to stand-ins and made more work.

| change | why |
|---|---|
| errands are sized to take 2 s, from how long the last took | no size suits both a laptop under test and an idle server |
| no merging while endangered segments are being copied | repair had waited 15 s a round behind it |
| one background thread for an errand, not two for each recipe; niceness 5, not 10 | each hop waited for the scheduler |
| eight syncs at once | each visit's segment is a file of its own |

The same nights then passed under the same load, the slowest healing in 94 s. Fetching an errand's
segments in one call for each source, and merging dropped catalogs too, came after that.

**A drop could be undone.** Writing the audit showed, before anything was run, that an attempt at a batch
may lie in a paused gateway while another commits it and the catalog is dropped. It would then create the
catalog again. No condition on the gateway's side helps, for the gateway may read the request only on
waking. So the client sends a version that it knew of, and keeps the same one while any attempt is in doubt.

**Balancing waited for merging to rest**, which under steady ingest it never does.

**A review found five more ways for one thing to hold up the rest:** a full disk that did not look full,
for the store's reserve was counted as free; a node that had left and was still waited for; a drain that
ended before a bulk load on that node had committed; a target that could reach none of its sources; and
segments' sizes guessed from the mean row, which let a merge take 1.65 GB.

## Left open

Repair of very many tiny segments is slow: about 1,000 a second on an overloaded machine, where one
audit's 270,697 took 210 s against its limit of 120. Merging first would have left fewer to copy.

A round looks at every segment, so the steward rests ten times as long as it planned for. That has not
been measured beyond about 100,000 segments.
