# Why the ledger is safe with two old, damaged or empty disks

This was written before the code. [0073](0073-simulating-the-members.md) says what the simulation then found. It has been corrected
where [an independent review](0077-the-review-of-the-ledger.md) showed it to be wrong.

## The promise

No acknowledged entry is lost while at most two of the five disks are **bad**. A disk is bad if it lacks something that its member
has acknowledged: it was emptied, put back to an older copy or damaged, or a person has presumed it lost. A new machine's empty disk
is bad too, even if the old machine still runs. A bad disk is good again once its member votes. A replaced machine is
kept out of a cold start by [a record in the log](0078-remembering-a-replaced-machine.md), even if every member has its address.

## The idea: Raft never sees a restart

Raft's proof needs a voter to remember its vote and its entries. An old disk forgets both, and cannot be told from a good one.
So **no identity outlives its process**. A process draws a random identity, and that identity runs in the library at most once.
To Raft, members only ever stop for good, and new ones are added. No vote, term or commit index is written to disk at all.

A **roster** gives each of the five names one identity. An **epoch** is one run of Raft, from a first roster through any number of
changes. The disk matters only for beginning a new epoch. A term has its epoch in its upper 32 bits, so the usual order of logs, by the
term and index of their last entries, also holds across epochs.

## Within an epoch

1. A member acknowledges an entry only after it has synced it. So a committed entry is on the disks of three different names.
2. A process that starts beside a quorum copies committed entries from any member. It then asks the leader to put its identity in
   the place of its name's last one. That is one joint change, and it is refused unless it names the identity that it replaces.
3. The process copies on, through the entry that admits it, syncs all that, and only then starts Raft. An old machine's word can still commit
   entries until the joint change ends. So the disk is good again, and the member says that it votes, only once it has the entry that ends the change.
   Raft needs a voter's roster to be no more than one change behind its log. So if an earlier try copied further, the process starts with the roster at the end of its log.
4. Copying never shortens a log, except from an entry that conflicts with a committed one or with a founder's log, which has all that
   was acknowledged, or behind a base (see Checkpoints). So a good disk stays good if its process
   dies halfway. A disk that began empty or damaged is labelled as not whole until step 3 ends, and counts as empty.
5. An old machine that runs on has an identity that is no longer in the roster. Raft's own argument about joint changes shows that it
   completes no quorum, whichever addresses the others have for it. If it restarts, it is a newcomer, and is admitted only if three other
   members find it, by calling back, at the address that they have for its name.

So within an epoch, safety is Raft's, for voters that never lose anything.

## From one epoch to the next

If restarts leave fewer than three identities of the roster, the epoch can never commit again. Then:

1. A member that still runs, and hears from **all five** that this is so, takes a new identity and waits too.
2. The member with the newest disk is the founder. It has **each member that it counts call each of the others**, and goes on only if they all find
   the identities that it found. It then picks an epoch above any that a disk has promised, and asks all for a **pledge**.
   A process pledges only to an epoch above its last. It writes the number to its disk, and its identity will never run in a lower one.
3. When all have pledged, the founder **asks them all again**, and goes on only if the same identities still hold the same pledge, at
   least three have it on disk, and its own log is still the newest.
4. It appends an entry with the new roster, and starts Raft. The others copy its log through that entry, and start too.
   Nothing is served until the new epoch has committed an entry, so until that log is on three disks.

**The five are the current five.** The rest of the argument needs this, and at first nothing checked it. One counted member that has a replacement's address
finds another process there, or none, and so stops a founder that has counted the old machine. A replacement votes only after three of the other four have found it,
or all in a cold start, so such a member exists unless they have all been given the old address again, presumed lost or themselves mistaken for old machines.

**The old epoch is over.** A process that drops a pledge also drops its identity, so a pledge that was seen twice was held in between.
There is thus an instant, between the two rounds, at which all five processes were waiting. Whatever still runs in an older epoch is a
replaced machine or a member that was presumed lost. A replaced machine whose successor has voted is out of the roster, and completes no quorum, by 5 above.
Each of the rest stands for a bad disk, so there are at most two, which is no quorum.
One round would not do: five members could each pledge and then rejoin the old epoch in turn, and the founder would see five pledges.

**Nothing acknowledged is missing.** Take the last entry that any leader committed by counting. It was on three disks, so a good one has it.
By Raft's own lemma, any log that ends no earlier than that entry has it, and all before it. That holds for an old disk too, for its log is
still the beginning of some leader's. The founder's log ends no earlier than any of the five. For a log of a later epoch the same follows by induction.

**Epochs rise.** An epoch begins only after three disks have its number, so any later founder sees that number on a good one.
Without this, a founder could write epoch 7 to its own disk alone and be missed while epoch 6 commits. Its disk would then look the newest.

**Why all five.** An entry is on three disks, two may be old, and the third may be anyone's. Each member that is presumed lost uses up one of the two.
If three or more are presumed lost the promise is void, so a person must confirm it by creating a file whose name is new at every start.

## Checkpoints

A checkpoint travels through the log, in pieces, like a large entry. Its pieces come after the position that it covers. When one is
committed, the log is cut back to the position of the checkpoint before it, so the log always holds the newest checkpoint itself.
Raft's snapshot is then only a **base** of a few dozen bytes: the index, term, checksum and roster at the cut.

A member that is behind the base drops its log and begins from there. Until it has the checkpoint, it serves nothing, and in a cold start its
log counts as having no entries. That loses nothing: all that it dropped is older than the checkpoint's entry, which is committed and so on three other disks.

## Damage

Each entry has a checksum of its bytes, its index, its term and the checksum before it, and the first is seeded with the ledger's id. Each
record on disk has another, seeded with the ledger, the file and the offset. A bad record is a torn write only if no later record says
that it had been synced. If that judgement is wrong, a damaged disk passes for an old one, and it is one of the two either way.

## Appends and reads

An append has a name, and the leader looks for that name in its whole log before it appends. Every log is the beginning of some leader's,
so no log has a name twice. The request says up to which index its client knew the log when it made the name. If the log has been cut
beyond that, the leader cannot tell, and appends nothing. An append is **refused** only if every copy of it was answered with a refusal.

A read is answered only after a read index that began after it: the leader hears from a quorum, under a context that it has never used before.
