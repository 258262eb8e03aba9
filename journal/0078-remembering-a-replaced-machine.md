# Remembering that a machine of the ledger was replaced

## The problem

[The review](0077-the-review-of-the-ledger.md) left one way to lose an acknowledged entry. Machine A is replaced by B, and keeps running. An entry reaches B and two
other members, whose disks are then emptied. In the cold start that follows, every member has A's address. They all agree on whom they have found, so they
begin without the entry. The ledger on etcd stopped A in this case, because each member kept a file with the number of everyone's latest start.

## The options

The hard part is that an old machine looks just like a disk that was rolled back, and a cold start with such a disk must need no person.
Only the last option was built. The others were dropped after working through the tests that we already had.

| what is recorded | what it catches | why not |
|---|---|---|
| the slot that admitted each member | every old machine | It also stops a disk from before its member's last restart |
| a random name for each folder | every old machine | It stops a snapshot from before a wipe, and the old disk put into the new machine |
| the process, as the ledger on etcd did | an old machine that never stopped | An old machine that boots again is counted, and a loss of all power does just that |
| **the process and the machine** | both | |

The slot that admits a member, and the one that begins an epoch, name a process and a machine. A member's label names those under which its folder
last served. A process is **replaced** if the newest log shows a later turn than its label does, and either the process or the machine is the label's and not the log's.
A folder that has been carried to a machine where it never served is only an old disk. The rule is `Tenancy::has_replaced`.

A replaced machine counts as absent in a cold start, and does not ask to join a running quorum. It waits and says why, where the old one exited.
A restart by systemd would otherwise make a new process of it, and a clone would then pass.

**Why some disk has the record.** B is admitted before it runs, so the slot is on three of the other four disks. Two of those may be bad.

**What is left.** A machine is a hash of `/etc/machine-id`, the host name, the address that it listens on and the path of its folder. A clone that shares all four is known only
until its process restarts, and so is an old machine on which one of them changes, as a container's host name may. An old machine whose label is lost looks like a fresh replacement.
In those cases, and only if every member has the old address, its disk counts as one of the two bad ones. The ledger on etcd counted any old machine that had restarted.

**The price.** Each return now writes the label, which is two more syncs. To go back to a machine that was replaced, an operator must empty its folder.

## What the simulation showed

A new seeded fault plays the whole schedule, and a planted fault, `ForgetsReplacements`, switches the rule off.

- **Our first version forgot.** The founder of an epoch built its roster from nothing, and so dropped the record of a member that was presumed lost. In seed 223 the old machine
  then joined, and it was the new one that was refused.
- **The planted fault was not caught in 4,000 seeds, twice.** The simulation counts a disk as good once a process that began *after* the harm votes. A replacement begins in the
  very same instant, so its place stayed bad until it next restarted, and no second and third disk could be spoiled. The simulation also looked for returned disks only after a fault had killed
  their members. Both made every earlier run gentler than we had believed, and the first is probably why no seed ever reached finding 1. With both mended, 300 seeds have 263 old disks where they had 183.

Seeds 0 to 19,999 then passed, with 3,146,742 entries acknowledged, 15,976 replaced machines, 3,562 cold starts in which all had the old address, and a longest failover of 345 ms.
