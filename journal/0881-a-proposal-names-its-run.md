# A proposal names its run

## The problem

[A gateway that slept through a rollback](0784-a-proposal-that-slept-through-a-rollback.md) could still append to the old copy. The guard was a clock: ten seconds without word from the nodes. It missed a pause just before the
write to the socket, a message that lay in a queue, and a rollback that took less than ten seconds. A test with no pause at all shows the last.

## The rule

Disks are put back only while their members are down, so a ledger that has gone back has always made a cold start. A *run* is its life from one cold start to the next.

1. A gateway notes the run before it calls the roll of the nodes. Their word counts for that run alone.
2. Each entry names that run, and the leader appends it in no other. The check and the append are under one lock, so no pause can come between them.
3. A gateway that hears of another run calls the roll again. If its entry was refused for the run, it then proposes it once more, so a sound cold start fails no call that it did not fail before, unless a copy's answer was lost.

## Options

| option | why not |
|---|---|
| Name the epoch | The usual way to copy disks is to stop the members, copy, and start them. That start and the later one from the copy get the same epoch, at the same slot. |
| Have the client add the run that it last saw | A woken gateway hears of the new run from its follower before its proposal is built. The run must come from the roll. |
| Make the run part of what a client has seen | It would be refused for good, even after the newest copy was restored. |
| Let followers void the entry | It would still take a position, and positions are what the nodes compare. |
| Store a random number with the roster | It changes the members' files, and the epoch's first slot already has random identities. |

So a run is the epoch, its first slot's index, and that slot's checksum. Once the slot has been cut away, the checksum is left out. Entries have followed it by then, and those tell copies apart.

## What it costs, and what is left

A proposal is about 15 bytes longer, and each gateway calls one more roll after a cold start. An entry that was on its way during a cold start, and is not in the new run's log, may now end in doubt where it would have been appended.

Members that are put back with their memory keep their run. The clock stays for that case, and is as incomplete there as it was.
