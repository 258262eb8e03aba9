# Thorough sweeps remove the last bytes of retracted rows

## The problem

A pack is rewritten once an eighth of it is dead. So [a retracted row could stay on a disk for ever](bugs/expired_retraction_stays_on_the_disk.md), in dead segments of several generations. The ledger knows nothing of those any more.

## The options

Only the last was built.

| option | why, or why not |
|---|---|
| Overwrite dead segments in place | Packs never change, and hard-linked snapshots rest on that |
| Have the ledger remember every segment that a batch was ever in | Its memory would grow with every merge |
| Rewrite any pack that has a dead segment, at every sweep | A night's merges would copy the same packs again and again |
| The same once a day, always | Stores that never retract would pay too |
| **The same now and then, and only for packs from before an expired retraction or drop** | A merged pack's name already says which versions had expired when it was written |

## When

An embedded store knows when it has rewritten the live segments, for it does that in one opening. That opening's sweep is thorough.

A steward rewrites them over many rounds, and a node may be down meanwhile. So nothing is timed to that moment. Every sweep names the last removal that has expired, and a node acts on it at its first sweep and then once a day.
Such a sweep begins only when no visit is coming, ends when one comes, and counts only if it ran to its end. A node that never has a second without a visit makes none.
