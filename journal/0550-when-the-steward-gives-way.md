# When the steward gives way

## The problem

[A steward whose errands all failed](bugs/steward_whose_errands_all_fail_never_gives_way.md) kept its office, because its greetings still arrived. But errands also fail because of nodes, and then no other steward would do better.
A change of steward loses its unfinished work and its census. Each beat that is left out slows the clock by which garbage is collected.

## The options

Only the last was built.

| option | why not |
|---|---|
| Give way whenever no errand has succeeded for a while | In a quiet cluster, one bad node gets the only errands. The office would never rest |
| Give way if errands fail on most nodes | A large cluster with a few lost copies sends errands to only a few nodes |
| Count as cut off for as long as errands fail | If they fail for every gateway, the clock runs at a sixth of its speed, just when disks may be filling |
| **Offer the office once, if more fails than the promised faults explain** | |

## The rule

A node is useless to the steward if its census, or its errands, have failed for 30 s. The steward offers the office if the useless nodes are more than a rack and a node, and one of them
answers greetings and calls its disk sound. For ten minutes it then makes no other offer, and is slow to claim the office.

In a test in which every errand of both gateways was lost, the office moved once in 500 s, and the clock lost under a tenth.
