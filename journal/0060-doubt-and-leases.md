# Doubt by default, stalled clients, and loads that could not finish

## An error after the append deleted committed rows

A gateway took every error except `OutcomeUnknown` as proof that its entry was not in the ledger, and told the nodes to
delete the staged rows. A bulk part, a save or a restore reaches the ledger through a second task, whose panic comes back as an
internal error, which is an `Unavailable`. With a panic planted just after the append, the commit stood and its rows were gone.

Mapping that one error would have left the next one to chance. So appends and proposals now return a `WriteError`, which is
either `Refused` or `InDoubt`, and `?` turns any ordinary error into `InDoubt`. The client likewise no longer takes an
internal error for a verdict. The steward needed no change, because it never deletes after a failure: it leaves that to the fence.

## A stalled client held a lease for ever

The known case was a key sent again, which held a lease while its rows came. It needs none until its matches are computed.
I had guessed that queries were safe, because they have an idle limit. Tests showed otherwise:

| holder | why it was never ended | now |
|---|---|---|
| an upload | the check for idleness itself polled the upload, which restarted its clock | each wait for rows has a timeout |
| a reader who stalls just after asking for more | a run counted as idle only after it had given a reply | it is also idle once it has woken its reader |
| a save that had begun to commit | nothing could end it | it is ended with `OutcomeUnknown` |
| a restore | it had no limit | each wait for a segment has a timeout |
| a back-up | it had no limit | it loses its lease, and may go on |
| a request to a node whose disk is stuck | it kept the whole staging | it keeps only what settles the staging |

A back-up is not ended, because a repeated one is rightly silent for hours while it checks the files that it has. A heartbeat
would have needed a new message. Going on without a lease is safe, since a segment never changes: it is there, or the read fails.

I did not limit the age of a lease, for a slow call that makes progress is promised its answer. `health` and the metrics show
the delay instead. `healthy` still means only that the data is fully replicated.

## A load could not join its catalog

A load's parts are cut with the columns of its first part. If a batch then created the catalog with those in another order,
the load could never finish. Now whatever may create the catalog takes the columns of the unfinished load.

The ledger could enforce that, and leave no race. But a log is replayed by newer code, and a stricter rule would void batches
that were acknowledged under the old one. So the gateway checks, once before it reads the rows and again just before it commits.
If two commits still cross, the load's later parts are told to retract it and send it again, which works.

## What the simulation found on the way

These changes gave each seed another run, and two of them met older faults of a disk that gives errors.

- `health` said healthy while a damaged file could not be looked at, because the node answered from its old notes.
  Such a file now counts as unchecked.
- A repair failed after writing its file, and could not delete it either. The node later listed that file, which had never been
  synced, and vouched for it, so the steward let a good copy go. Such a file is now synced before it counts.
  A process that is killed can leave such a file too. To sync every file at each start would be slow, so a node makes one `syncfs`
  before its first scrub, or before it first vouches for a whole segment.
