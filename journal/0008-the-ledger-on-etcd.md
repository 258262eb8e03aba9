# The ledger on etcd

etcd gives consensus, but not a log: it has no cheap "everything after revision r" that can be
trusted (watches lose events), no idempotent write, and no defence against a member that comes back
with an old disk. This entry says how we built those three.

Figures are from etcd 3.4.23, five members on loopback with mutual TLS, entries of 1 KB and a
lightly optimised client, in one run on a busy 32-core virtual machine. Read them as rough.

## Reading the log without scanning it

A gateway reads the newest entries for every visit, and an entry cannot be named by its revision,
which is not known until it commits.

| layout | appends a second, 32 tasks | read the newest entry of 700 | of 100,000 |
|---|---|---|---|
| numbered keys, from a counter that is compared and swapped | 170 | not measured | not measured |
| any keys, read with `min_mod_revision` | as below | 1.8 ms | 199 ms |
| **shelves** | **5,100** | **0.8 ms** | **0.9 ms** |

An entry is filed on a *shelf*, the newest version that its appender knew. The transaction checks
that the log's head is less than 128 revisions past that, which all racing appenders can satisfy at
once. A reader starts 128 shelves below the last entry that it does not want. One entry from the
middle of the 100,000 takes 1.5 ms, and all of them 0.7 s.

Our first idea was to start 128 shelves below `after` itself. That is wrong: pins and other users
of the same etcd leave gaps, and the first entry after a gap is shelved before it. Two tests fail on
that version. We also rejected finding the last entry by reading `head` at an old revision, which a
site's compaction would break.

The price: the head may move only 128 revisions during an append's flight. With 512 tasks at once,
retries bring the rate down to 3,900 a second and the slowest append to 2 s. A night needs 300.

## Appending exactly once

We expected to need a fencing key for requests still in flight. None is needed. All copies of a
request name the same key, and each of the transaction's tests fails for ever once it has failed, so
the first answer settles every copy. That makes it safe to hedge: after 100 ms of silence a copy
goes to the next member.

| | median | worst |
|---|---|---|
| append, one at a time | 1.8 ms | 12 ms (p99 3.8) |
| pin | 1.8 ms | 5 ms |
| append of 8 MiB, in chunks | 198 ms | 218 ms |
| longest append when the leader is killed (8 trials) | 483 ms | 805 ms |
| when the leader is stopped with SIGSTOP | 579 ms | 713 ms |
| when the follower in use is stopped | 116 ms | 122 ms |

The heartbeat is 50 ms and the election timeout 400 ms, with pre-vote. With each member confined to
one core beside four busy loops, 18 s of appends at full speed (900 a second) caused no election.

A pin is a write, and answers with the newest *entry's* version, not its own revision. So on an idle
ledger a query reads nothing, and versions behave as they do in the embedded log.

## Old disks

This section and the two after it describe a design that [0017](0017-ledger-members-that-return.md) replaced.

An old disk cannot be told from a good one, so a member that finds a quorum running never uses its
disk. It removes its old self, wipes, joins as a learner and is promoted: 0.9 s for a small ledger,
6.6 s for one of 220 MB. Members take turns, through a key, so that the voters are one short at most.
etcd's `strict-reconfig-check` is off, because with it no learner can be added while any other
member is down: the test of that case waited 90 s in vain.

In a cold start somebody's disk must be believed. Starting everyone is unsafe even with all five
present, since an old disk and two laggards make a majority. Instead each launcher reads the end of
its write-ahead log and shows it on its peer port, and only the three newest start. A leader then
needs the newest disk's vote. The other two rejoin as learners. The ledger of 220 MB served again
after 4.6 s. Absent members are awaited for 10 s; without that wait, the test with a rolled-back
disk fails.

A new ledger is founded only when the members are told to, and every one of them has shown an empty
disk.

What failed: we read etcd's reply on the peer port to the end of the connection, but etcd leaves it
open for seconds, so running members looked absent. And we began the 10 s again at every change in
what a member saw, so one flickering member held off a cold start for ever. Now each absent member
has its own 10 s.

## What remains

Unsafe:
- A cold start in which every member that still has some acknowledged write stays out of reach for
  more than 10 s, while a rolled-back disk makes up the quorum. That takes three faults: the old disk
  and two absent members. Waiting for ever would instead make two dead machines stop the ledger.
- Every copy of a write rolled back or wiped. A running client notices only while the ledger is
  behind a version that it has seen.
- A virtual machine restored with its memory, or etcd started by hand: the launcher is bypassed.
- `found` left on while all five disks are lost founds an empty ledger.
- If a member dies as a learner and another then rejoins, there are three voters until it is
  promoted, and a write in that time is on two disks.
- A folder from another ledger is not recognised: beside a running quorum it is wiped like any other.

Unavailable:
- Three disks lost: the rest wait, and an operator must restore the ledger.
- A disk from before its member's last rejoin bears a removed identity. If a cold start needs that
  disk for its quorum, there is no quorum.
- A learner that stays alive but cannot catch up keeps the turn, and others wait to rejoin. One that
  dies holds them up for 10 s. One that is cut off for longer may be removed, and must be restarted.
- Nothing deletes entries, registers or the chunks of refused entries yet, and at 8 GiB etcd stops
  taking writes. Pins are compacted away after five minutes.

## Found later, under load

- **A request that every member had refused was reported as in doubt.** The last copy was sent just before
  the deadline and cut off unanswered. No copy is now sent in the last 750 ms.
- **Rejoining is a failure while it lasts.** After a cold start, two members are wiped and rejoin one after
  the other, and meanwhile there are only four voters. An audit paused a rack and the leader in those few
  seconds, and the ledger had no quorum until they woke. `cluster start` now waits for every vote. On real
  machines the window remains; letting a member with a sound disk keep its vote would close it.
