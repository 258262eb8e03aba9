# When a leader of the ledger gives way

## The problem

A leader kept its office for as long as it exchanged heartbeats. Testers stopped every write with one machine that was alive and useless:
[a stuck disk](bugs/stuck_disk_of_the_leader_stops_all_writes.md), [two cut links and a bad disk](bugs/leader_that_cannot_commit_never_gives_way.md), or [a late link](bugs/leader_behind_a_late_link_never_gives_way.md).
The opposite mistake is as bad: [members that are all slow](0151-the-members-tests-under-load.md) must not lose their leader again and again.

## The options

Only the last was built.

| option | why not |
|---|---|
| The leader commits an empty entry now and then, and steps down if that takes too long | A fixed deadline deposes every leader of a ledger that is slow all over. One that doubles is slow to act just after a slow spell. An idle log would grow |
| Followers ignore a leader that answers them late | One follower with one late link would drop out of a working ledger |
| **Members compare how long a commit would take under each** | |

## The rule

Every member already asks the others for their status twice a second. A status now says how long its disk takes over a save. A member's **commit time** is the time in which a quorum
answers it and saves, or that of its own disk if that is longer. With no such quorum it is four seconds. Each of Raft's messages carries its sender's time.

A leader whose time is over 240 ms hands over to a follower whose time is under a third of that. It does so at once if the others have committed what its own disk lacks, and otherwise
when every look for 1.5 s has said so. A leader hears from at least two of the other four, or it steps down anyway. So if three sound members reach each other, it hears from one of them.

To lead may itself be what makes a member slow, as when the entries fill its link. The office would then go round for ever. So a member that has given way claims a time of at least a second,
until a successor has been quick for ten seconds, or five minutes have passed. That is still under a third of four seconds, so a leader that cannot commit at all has a successor.

In the simulation, two busy minutes with every sync taking 400 to 800 ms, every message 300 ms late, or both, had no change of leader. With a delay that follows the leader there were at most four.

## Upgrades

Both times are the last fields of their messages. 5727d02d ignores them, and its own count as zero.
