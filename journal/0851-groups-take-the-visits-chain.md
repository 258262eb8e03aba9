# A group's copies are made as a visit's are

## The problem

Rows reached three disks in three ways. A gateway sent a load to each node, and asked stand-ins. A visit's first node passed it on, and asked stand-ins. A group's first node passed it on too, but had no stand-ins.
If any of a group's holders was late, the gateway gave the relay up, and stored all three copies again under a new name. So one slow node doubled a group's writes, and the gateway needed timers of its own to stop trying.

## The options

1. **Make the relay the first step of the gateway's own loop.** That keeps the node simple. But only the first node knows which of the others is slow, or that it cannot reach one, so the gateway would still have to send every copy again.
2. **Give a group the visit's chain.** Chosen. The sealed word names the stops and their stand-ins, the first node fills each place with the same code, and it answers with the holders. The gateway races first nodes as a sender does.
3. **Send loads down chains too.** Not built. A load's request to one node has the segments of many cells, each with other holders, so chains would multiply its files and syncs. An embedded store and a renewal have no chain at all.

So two ways are left, and they differ for a reason: a chain for rows that all go to the same nodes, and the gateway's own loop for the rest. Both draw on [one budget](0850-one-budget-for-repeats.md).

## What it gains

One slow holder now costs a group one more copy, where it cost three and a stand-in. The gateway sends to each node only when the chain fails, and backs off from the chain for up to 16 s.
The group keeps its name then, since two packs of the same segments do no harm.

## What failed

The first version left a chain only when its nodes fell silent. If a stop's disk and its only stand-in's both stood still, every first node waited for them, although a gateway knew of a third node in that rack. An older test of stuck disks found that.
A gateway now leaves a chain once each stop has had its turn, as a sender does, and pays for that from the budget.

The code did not get shorter. The gateway's relay lost a third of its lines, but the budget, the shared type and their tests added more, about 140 in all.
