# Sweeping and scrubbing

## The problem

A store could only grow, and learned of damage only when a query met it. Repair changes two more
things: a segment may now be on a disk twice, once damaged, and a pack may be replaced while a query
reads it. `confirm` looked its segment up afresh, so a sound copy could have vouched for numbers that
came from a damaged one. Spilled rows and a client's copy of a stream had no checksum at all.

## A reading holds its own mapping

`Reading::confirm` hashes the mapping that its arrays point into, whatever has become of the name.
A failure is remembered, and the next read prefers another copy. One hole remains from before: a
file that is cut short *while* its mapping is in use ends the process.

## What must survive damage is in names

A pack's name has its staging, its range of segments and its epoch, so a sweep can reason about a
pack of which no byte can be read. The disk's identity and its owner are the names of two empty files.
Two checksummed copies were the first idea, and were not built: a fault that flips a byte in every
file takes both, and a disk with a new identity would have its packs swept. A name is also made
atomically, and can be checked in `stage` for one `stat`.

## Packs are written under their final names

Writing under another name and renaming would make every listed pack a whole one. We expected the
rename to cost a visit a second commit of the file system's journal, and did not measure it. Instead,
a sweep syncs a copy and its folder, and checks its bytes, before it deletes another in its favour.

Sweeps take turns. Without that, two with different lists each delete one copy for the other.

A pack whose format is higher than ours is never deleted, though that may be only a flipped byte.
Nor is one whose directory gives an I/O error. Both only waste space.

## Figures

On ext4, on a busy machine. The first two rows are ranges of the medians of eight alternate runs.

| | before | after |
|---|--:|--:|
| Staging 10 segments of 2,000 rows and 6 columns | 1.6 to 2.2 ms | 1.7 to 2.1 ms |
| Reading and confirming 3 columns of one | 6.2 to 8.6 µs | 6.8 to 8.7 µs |
| Opening 20,000 packs | | 73 ms |
| `lacks` of their 50,000 segments: first call (warm cache), and second | | 158 ms, 50 ms |
| A sweep of them with nothing to do | | 82 ms |
| A scrub of 196 MB with direct reads, which pass the kernel's cache by | | 0.38 s |

Staging those 20,000 packs in one call took 14.5 s, with a sync for each.

## A wrong guess

That a test of three threads staging and sweeping at once would fail without the sweeps' locks. It
passed, presumably because sweeps with the same list visit packs in the same order. Of 21 deliberate
breakages, the first tests missed three: both locks, and the sync of the folder before a copy goes,
which opening the store had already done. Each has its own test now.
