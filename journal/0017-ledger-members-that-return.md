# Ledger members that return

[0008](0008-the-ledger-on-etcd.md) left two faults. A cold start waited 10 s for absent members and then
believed the rest: with two old disks and the last holder 14 s late, a test saw the ledger go back from
version 41 to 21. And every restart changed the list of members three times, which left four voters, and
disks whose identity had been removed. Figures are from etcd 3.4.23 on a machine with several times more
runnable threads than cores. Read the times as upper bounds.

## How many disks must be compared

A write is on three of five disks. Two may be old, and they look like laggards. The third may be any
member's. So **all five must answer**, though an empty or damaged disk is an answer.

| rule | what breaks it |
|---|---|
| three, after a wait | one old disk and two slow members |
| four | two old disks and one slow member, which is within the promise |
| **five** | three bad disks |

A rack that is gone for good has used up one of the two, and then four would do. But nothing can tell gone
from slow, so a person must say it: by starting an empty replacement, or with `--presume-lost`. We looked
for a case with an absent member that could be proved safe from the disks alone, and found none.

## Returning without a change of membership

- *Add the new self before removing the old.* etcd refuses two members at one address.
- *Prove the disk current.* Whatever is written on a disk is rolled back with it, and a file's identity
  survives being overwritten. We found no proof.
- *Keep the disk after a barrier.* Safe for Raft, but the leader remembers how far the old log went, and
  etcd dies when told of a commit beyond its end. It would also keep a damaged database.
- **Copy a database after a barrier, and keep the identity.** `catch_up.rs` has the argument. Turns,
  learners and the child that promoted them are gone. A copy that has its barrier needs no quorum.

The price is that we write etcd's log and snapshot files, and read its database. They have been tried with
3.4.23 only. Every restart also copies the whole ledger: 6 to 11 s for 100 MB, at a load of 260.

## A full disk

An audit filled the members' disks, and etcd died. Restarting it would need a supervisor, and the member's
process is etcd itself. So a child of it watches the disk, pauses it under 72 MiB and wakes it above 80.
The same run then passed. It is a crude tool: it cannot tell its own pause from an operator's, a paused
member ignores SIGTERM, and if the child is killed during a pause, the member stays paused.

## Damage

Logs and snapshots have checksums, which the launcher now checks. The database has none. etcd's check at
start needs running peers, and its periodic one stops the whole ledger, so we use neither. A copy is taken
from a member whose hash agrees with another's. In a cold start, members show digests of their keys at
many revisions, and one that two others outvote disowns its disk. What fewer than three disks have
applied cannot be checked.

## Stalls

We guessed at etcd's 5 s health interval, but it belongs to the strict check, which was off. Faults that
wait for the ledger to heal showed nothing either: 1.9 s at most with the old launcher. The stalls came
when a fault fell *while another member was returning*. That makes three down, and the quorum is lost.

| 62 kills and pauses in a minute, two at a time | longest stall | writes |
|---|---|---|
| old launcher; a member counts as up once started | 17.5 s | 5,901 |
| new, likewise | 16.1 and 16.3 s | 16,308 and 14,404 |
| new; a member counts as up once it votes | 0.9 s | 24,116 |

So this stall is **not cured**. The logs show its cause now: the quorum was lost before a barrier, and the
faults then kept one member or another absent for 15 s. It ends when all five answer, or when a paused
member wakes and completes the quorum. Ending it sooner would mean believing four disks.

A soak of 100 rounds dealt 200 faults (34 kills, 33 second kills in mid-return, 34 pauses, 42 wipes, 28
roll-backs, 29 of flipped bytes). All five members held all 75,563 acknowledged writes. The longest stall
was 0.9 s in the 66 rounds with two down, 1.6 s in the 17 with three, and 4.4 s in the 17 with all five.

One run found a member that never voted, and we suspected the copy. It had stopped in the second when the
shell that started the test ended. Ending such a shell again hung three runs of three, and each time the
paused members had died of SIGHUP. We infer the same of the first. A failing test now tells how each
member ended.

## Two failures that came once

**A member that "exited with 1" and said nothing.** We listed the ways in which etcd and the launcher exit
with 1, and each of them writes a line first. Replaying the seed's faults beside the others' logs then showed
that the member had gone *while it was paused*, when it could run no code. We had misread the report:
`unix_wait_status(1)` is death by signal 1, SIGHUP, and an exit with 1 would be 256. So this was the shell's
end again. Orphaning a process group with two etcds in it killed the paused one, and neither if SIGHUP was
ignored. We had taken that for a nuisance of testing, but the guard pauses real members too. A member and its
guard now ignore SIGHUP, and a failing test names the signal.

| other ways to end | what happens |
|---|---|
| a pause during start-up | nothing: 24 pauses of 12 s, from 2 to 540 ms after the start, in the launcher and in etcd |
| a port is held, or the address is not yet the machine's | it gave up. Now it says so and waits, unless this very member answers there |
| removal by a peer | the list of members never changes |
| the folder cannot be wiped or replaced; a port is taken just as etcd starts | it still exits, with the reason |
| its log is a pipe whose reader has gone | by Go's documents etcd dies of SIGPIPE, with nowhere to say so. Not tried |

Only a supervisor could cure the last two rows.

**An append in doubt, five seconds after the quorum was lost.** We guessed at a survivor that still believed
in a leader. But the error ended in "operation timed out", which we take for an unanswered ping, and such a
survivor answers pings. A member that has yet to meet its first quorum does not: it takes connections, and
leaves them unread. The test kills three members as soon as there is a leader, so a slow starter can be left
in that state. We infer that one was; a test that makes one gave the same `OutcomeUnknown`. That answer
was true, since the member could still have run the request. But the client had just seen a pin fail, and need
not have sent it. Now, after a transaction has gone unanswered, an append waits for a pin to succeed, whatever
the cause was. That costs one round trip after an outage. The first append to meet an outage can still end in doubt.

## Size

One member was given 100 MB in values of 256 KiB every 12 s, with 2,000 small writes and the deletion of
the last 100 MB. With compaction every 15 s and a snapshot every 1,000 entries, from the fourth round to
the twelfth its database stayed at 421 to 432 MB, its log at 184 to 428 MB, and its heap at 370 to 535 MB.
etcd always keeps 5,000 entries more, so nothing but such values would take 1.5 GB.
