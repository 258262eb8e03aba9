# A proposal that slept through a rollback

## The problem

The new entries moved every seed's timing, and two seeds of the simulation's own tests then failed. Neither cause was new.

**Seed 900017.** A gateway found that it was in touch with the nodes, and was paused for 32 s before it sent its entry. Meanwhile the whole ledger was put back to an older copy.
On waking, it sent the entry, which landed on the old copy. Its batch could have been acknowledged, and lost once the newest copy was restored.

The first guess was that proposals wait in a queue after their check. They do not wait long there. A trace of each proposal as it passed the check showed that this one had passed 170 ms before the pause.

**Seed 500001.** A client cancelled a batch's search for objects, and the sender got `Cancelled`, as the manual says. The checker took every such answer for false, for no earlier seed had reached one.

## Options for the first

- A deadline on each proposal would end large entries that are crossing a slow link.
- Checking again on waking, with the proposal held still, can deadlock, because the two share the ledger's locks.
- The members could refuse a proposal that was made in an earlier epoch. That alone would close the gap wholly, but it changes the consensus protocol for a last defence.
- **Chosen:** before each step of a proposal, the gateway asks whether the nodes have now been silent for ten seconds. If so, it drops the proposal, whose outcome is then in doubt.

A pause between that question and the write to the socket still gets through, and so does a proposal that wakes only after the nodes have answered again.
Only that seed shows the bug, so a later change of timing may leave it untested. A store's own log is left out, for it has its own witness, and its disk may rightly take longer.

## The checker

It now accepts `Cancelled` only if a client cancelled that very run, the run was that batch's search for objects, and the batch is not stored. The batch must never be stored later, either.
