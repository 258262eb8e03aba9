# Folding the log

Nothing deleted entries, so etcd grew by about 1.7 KB for each entry of 1 KB until it stopped taking
writes, and a new follower read the log from its start. Conditions are now checked when an entry is
applied, so the log has lost its registers and gained checkpoints.

Figures are from etcd 3.4.23 on loopback without TLS, on a 32-core virtual machine whose load was
between 40 and 80. Read them as rough.

## What is deleted, and on whose word

One small key, the *manifest*, names the newest checkpoint and says how far the log may be trimmed:
through the checkpoint before it. It is written before anything is deleted, and every page that a
reader asks for comes with the manifest of the same revision. So whichever member answers, a page
with a hole in it says so, and the reader starts again from the checkpoint.

Chunks used to be named by their hashes, so that an append could rely on a chunk which a fold was
about to delete. Now a blob (a large entry or a checkpoint) shares nothing, and has a *claim*: a key
that each of its writes tests, and that publishing it rewrites. One rule then collects trimmed
entries' chunks, old checkpoints and the remains of crashes: revoke any claim no newer than the
trimmed position. An upload that is merely slow is refused, not damaged.

The first draft named a blob as it named the claim. On rereading, a late copy of the request that
stakes a claim could then revive a name whose chunks a sweeper was still due to delete. A blob is
now named for the revision that staked it. No test had caught that.

Trimming removes the evidence that an append landed. If another copy of the request is unaccounted
for and its shelf has been trimmed, the append ends in `OutcomeUnknown`. So that a new or idle handle
does not walk into this, one that has not seen the head for 10 s reads it first.

Every deletion also writes a key, since a revision of nothing but deletions is what lets etcd step
back after a crash in compaction (etcd#17780). We test that there is no such revision; we did not
reproduce the crash.

## Size

100,000 appends of 1 KB on one member, with a fold of 1 MB after every 5,000. Megabytes in use:

| appends | 10,000 | 20,000 | 40,000 | 60,000 | 80,000 | 100,000 |
|---|---|---|---|---|---|---|
| no compaction | 16 | 33 | 68 | 102 | 136 | 170 |
| periodic compaction | 16 | 33 | 26 | 35 | 27 | 26 |

The run took 35 s, so the retention was 2 s and not the launcher's five minutes. The file stayed at
38 MB from the 30,000th append on, and a fold took 0.1 to 0.3 s. Deleting frees nothing by itself:
a site's own etcd must have auto-compaction on. We do not compact it, because that would take
history from its other users.

## An append and its read in one round trip

Three members, the three variants interleaved 31 times. Medians:

| | append | append, then read | appends a second, 32 tasks |
|---|---|---|---|
| before | 1.47 ms | 2.19 ms | 4,600 |
| the transaction also reads the recent shelves | 1.73 ms | 1.73 ms, if all were cached | 2,600 |
| **the transaction also reads the old head** | **1.52 ms** | **1.52 ms** | **4,700** |

Reading shelves in the transaction costs almost half the rate. The old head is one key, and tells
the handle which entry came just before its own. It remembers its last 256 small entries, and answers
a read itself when they make an unbroken chain. If another handle appended in between, the read
goes to etcd as before.

## Checkpoints of 100 MB

| | fold | read | appends meanwhile, median | worst |
|---|---|---|---|---|
| etcd, one member | 2.0 to 2.3 s | 0.5 s | 3 ms | 29 ms |
| SQLite, chunk after chunk | 1.0 to 1.6 s | 0.13 s | 12 to 110 ms | 1,553 ms |
| **SQLite, resting after each chunk** | 1.7 to 2.2 s | 0.13 s | 2.5 ms | 21 ms |

We had guessed that a transaction for each chunk would let appends through in SQLite. It did not:
other connections poll for the lock and seldom found it free.

## What failed

The first sweep deleted one blob at a time, and the reader fetched one at a time. With twelve
appenders, one entry in sixteen large, the test of forty folds ran for over a minute and filled
etcd's 2 GB. Both now take thirty blobs at once, and the same test takes 5 s.

## What remains

- Once etcd has raised its alarm for space, a fold cannot help, since it writes. An operator must
  compact, defragment and disarm. (Members [now run without a quota](bugs/alarm_for_space_is_permanent.md).)
- Two folds at nearly the same position leave almost no entries behind them, so followers then need
  the checkpoint.
- In SQLite a reader holds its lock for the whole of a checkpoint, and commits wait that long.
- Entries and the manifest have no checksum of ours; only blobs do.
