# Keeping room to free room

## The problem

A merged segment that has some expired rows goes only once the rest has been written again. A full disk had a reserve, but only a sweep could use it,
and the steward gave no rewrite to a node with under 64 MiB free. So a full cluster stayed full, whatever was retracted.

## The choice

Freeing room takes up to four steps, and each may go further into [the reserve](../crates/store/src/reserve.rs) than the one before.

| who writes | how much of the reserve must stay free |
|---|---|
| a batch, a saved result, a repair | all of it |
| a withdrawal's tombstones | three quarters |
| a flush | half |
| a rewrite | an eighth |
| a sweep | none |

The reserve is a 32nd of a disk, from 64 to 256 MiB, and an eighth of a disk under 512 MiB. So a rewrite has room for the largest merged segment, of 32 MiB, on any disk of 410 MiB or more.
A first version kept that much however little was stored, and an existing test showed that a nearly empty store on a crowded disk then refused small batches. So a store keeps more than a 32nd only up to what it holds.
Writes that are under way count as done, or a burst would pass the check together.

The steward gives a full node [only the rewrites](../crates/gateway/src/upkeep/steward/plan/cramped.rs) of single segments that it has, and that are due for their expired rows.
It counts each at its old size, which errs towards too much. One that seems too large is still tried by itself, once no garbage is waiting.
Each round of sweeps gives the next round more room.

A trial with small batches on disks of 120 MiB left 350 to 526 log segments that could not be flushed, for each flush was larger than its part of the reserve. So a flush that finds the disks full is tried again in smaller parts.
An embedded store that has been full goes on rewriting at each collection until no expired rows are left. Otherwise it would free only a reserve's worth each time that it filled.

## What was not chosen

These were judged by reading, and not built.

- **One reserve for all upkeep.** Tombstones or rewrites could then take the room that a sweep needs to free what they have replaced.
- **Letting the node refuse what does not fit.** The other two nodes would have written their copies in vain, into their own reserves.
- **A file that holds the reserve,** and is deleted in need. That would also survive another program's filling the disk. But every node and every embedded store would take 64 MiB or more from its first day.
- **Dropping a copy to make room.** That weakens the promise about a rack and a node.

## What remains

If another program takes the reserve, only segments that keep no row can go. A full cluster rewrites nothing that has a copy on a silent node.
