# How only one process at a time speaks for each member of the ledger

**The problem.** Call the members a to e. The host name of e is given to a new machine while the old one still runs. Member a keeps the old address, and the new machine cannot reach it.
Then a, b and the old e are one quorum, and c, d and the new e are another. [A script](bugs/member_keeps_an_old_address.md) lost an acknowledged batch that way.
Three earlier fixes all went by addresses, and each left a case, because an address is only one member's opinion.

The fix had to add no work to a commit, and a machine had to stay replaceable while a second member is down.

## The design

1. Every start of a member takes a number that is higher than any known for its name. It may do so only after three of the other four have called it back at its address.
2. Every introduction between members carries, both ways, the latest number that the sender knows for each name. The receiver keeps the higher of each, and stores them in `member-starts`.
3. A connection ends once a later start of its far end is known. It is *held*, and carries nothing, while the far end has yet to report every number that this end knows. The holder visits the peer to tell it, and closes the connection if two seconds pass.
4. Beside a running quorum, a process commits its barrier and takes its copy only after three *running* others have stored its number.
5. With no quorum running, it must first exchange numbers with every member that is present, and it then takes the census again.
6. A process that hears of a later start of its own member stops.

The code is in `crates/launcher/src/ledger_member`: `starts.rs` has 2 and 3, and `recognition.rs` has 1, 4 and 5.

## Why it is safe

Say that a member *knows* if it has the new number of e. By rule 3, whatever a member sends after it knows reaches only members that know. So the news travels at least as fast as any vote or entry.

**No quorum has the old e in it.** When the new e goes on, three of a to d know. A quorum with the old e has two of a to d, so one of them knows. A quorum is a leader or a candidate and those who answer it.
The answer of the member that knows reaches the leader only if the leader knows too, and then the leader has ended its connections to the old e. The old e cannot lead, for only one member would hear it.

**What the old e said earlier does no harm.** This was the part that I first missed: a leader remembers an acknowledgement after the connection has gone. So a could count the old e for an entry, then learn of the new e, and then count b.
The barrier closes that. It is two writes, made after three members know. The first cannot commit until the leader knows. So all that the old e acknowledged to that leader comes before the second, and is in the copy that the new e starts from.
A candidate that has the second write got it from a member that knew, so it has no vote from the old e. One that lacks it is refused by the quorum that has it. That is the argument of [the barrier](0017-ledger-members-that-return.md), with "the old process has stopped" replaced by "nobody who has the barrier hears it".

**A member that restarts beside a quorum learns it again,** even on an empty disk. It needs replies from three of its four others, and only two of those can be ignorant: one of a to d, and the old e.

**A member that restarts while the new e is still asking** is the hard case. Say b confirms, restarts on an empty disk, and is let in by c before c knows. The new e would count b and c, and yet b does not know.
But the three that let b in include one of the other two that the new e counts. If that member heard of e first, it tells b. If it heard of b first, its reply tells e that b has restarted, and e stops counting the old b. So e counts its replies again after each one.
For the same reason a member that has yet to start is not counted: two new machines could otherwise vouch for each other while both old ones went on with a.

**A cold start learns it from the disks.** Three members stored the number, at most two disks are old, damaged, empty or presumed lost, and a member that resumes hears from all that are present.
A member that is reached at a stale address counts as an old disk here. So does one whose disk could not store the number of a cold start.

The numbers follow the clock where they can, but nothing above depends on that. It only makes it unlikely that a process which died halfway through its start leaves a number above its successor's. If that does happen, the successor stops, and its next start takes a higher number.

## What else was considered

None of these was built. Each fell to an example on paper.

| option | why not |
|---|---|
| Pass on the passwords with no order, and refuse a peer that has found another process | A member that restarts while it is cut off from the new e has found nobody, and so agrees with everybody. And if its name server goes back to the old address, it changes sides |
| Keep the numbers in memory only | After a loss of power at b, c and d, only the new e knows, and a member with the old address never asks it |
| Tie the number to the folder, and change it only with a copy | A cloned folder has the same number. An old disk must be able to complete a cold quorum, and it looks just like the old machine |
| Take a number without being called back first | A replaced machine that boots again would take a higher number, and depose its replacement through the one member that still has its address |
| Close the connections in place of holding them | Every restart of one member would cut all the links among the other four, and lose the proposals that were on them |
| Keep the connections open, and delay only the welcome | With seven members, one that knew only by hearsay could pass the barrier to one that did not know |
| etcd's own change of members | It gives up [starting from an old disk](0017-ledger-members-that-return.md), and is a much larger change |

## What was run

| check | on 9d90355 | now |
|---|---|---|
| `tests/audit/replaced_machine.py` | The batch is acknowledged and lost | The old quorum takes no batch, and the new one has every row |
| `old_address.rs`: a member that knew restarts with the old address | The old quorum takes a write | It takes none |
| `old_address.rs`: all who knew restart, two on empty disks | The old machine runs on | It stops |
| The nights `empty disks`, `outages`, and `upgrade` from 9d90355 | not run | No violation |
| Members upgraded from 9d90355 one at a time | | Healthy after each |

Two things went wrong on the way. The file was first called `etcd.starts`, and a fault test rightly took it for old data that was never deleted.
And my own tests first waited for each member to see a leader, which it cannot while the one member that it does not reach is that leader. They now wait until it runs.
The costs below are counted from the code, and were not timed.

## What it costs

- A commit sends no more messages and makes no more syncs. A front compares two lists of five numbers each time a connection wakes it.
- A start makes two rounds of introductions where it made one, and a cold start makes two where it made none. Each other member writes one small file, with two syncs.
- When a member starts, the links among the others are held for one introduction, which is about five round trips. Where a round trip is above 80 ms, that is longer than the election timeout, so a restart may cost an election.
- In a founding or a cold start, members more often start in turn than at once, for one that is slower to be recognised then waits for the first to come up.
- In a cold start, three of the others, or all that are present if they are fewer, must be able to call a member back.

It replaces the look-up of every host name twice a second, and the two seconds that a new machine waited for a silent member.

**Not covered.** A member of an earlier build passes nothing on, so the argument holds once all five are upgraded. Two ledgers that share their secrets and their members' names can stop each other's members if one is given an address of the other.

## Independent check

Someone who wrote none of this read `starts.rs`, `recognition.rs` and `introduction.rs` against the argument above, and found no way to lose an acknowledged entry within the promised faults. These were tried on real members of `c66f848`:

| trial | result |
|---|---|
| 14 rounds in which two to five members were killed under a sender. Up to two lost their disks, and were often killed again just after starting | All 114 acknowledged batches were there. No call failed, and no other member stopped |
| Cold starts with `member-starts` deleted on all five, cut short on all five, and old on two while a third had numbers 30 years ahead | Healthy each time, with every row |
| A member started on a newer ledger's folder while nobody answered, so that it recalled that ledger's higher numbers, beside a second member that restarted | It refused its folder when the others woke. None of them stopped |
| A cold start with one member's disk full | The ledger waited until there was room, and lost nothing. 9d90355 does the same, for that member pauses before it answers |

Two narrow cases came from reading, and were not reproduced. `recall` is told only that the folder has *a* ledger, not that it is this one. So a member on another ledger's folder answers with that ledger's numbers until it has heard from three others and exits.
If a member that is catching up asks it in that time, sound members could stop, and would have to be started again. No entry would be lost. And only the first call of `recall` counts, so a disk that is unreadable at first and sound a little later
votes in a cold start without its stored numbers. For the argument above, it has to be counted as one of the two damaged disks.

The helper `folders()` in `replacing.rs` now leaves out `member-starts*`. Its three callers are as strict as before about every `etcd*` entry and about any other stray file. They would not notice a leftover `member-starts.incoming`, which the next write replaces.
