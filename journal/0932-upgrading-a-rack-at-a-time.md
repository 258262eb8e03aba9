# Upgrading a rack at a time

## The problem

The ledger had [a level](0751-fields-that-can-be-added.md), but nothing raised it. `upgrade finish` must know every server's build. Nodes and members can be asked, but gateways keep nothing and are on no list.

## Finding the gateways

| option | cost |
|---|---|
| Each announces itself in the ledger every few seconds | entries that every gateway must apply, for ever, for the sake of a rare command |
| The command appends a roll call, and each answers with an entry | it must guess how long to wait, and misses one that is paused for a moment |
| **Each names its build when it greets a node, which remembers that for 20 s** | about 30 bytes in a greeting, and no entry |

Only the last was built. It can miss a gateway that is down, which is safe, because an old gateway stops at the entry that raises the level.

A node is different. It does not read the ledger, and an old one would pass over a new field of a request and give a wrong answer. So a silent node makes `finish` refuse.
Greetings also carry the level, and a node notes it in its folder and exits if it is too old. One that is started on an old build, and has lost that note, can still serve for up to a second.

A new cluster used to begin at level 1, which the build after next would have refused. The entry that names the cluster now brings its level.

## Stopping a server

We expected to need a graceful stop, in which a gateway finishes its batches and a leader hands over. It was not needed. A sender repeats its batch on another gateway, and the key makes that safe.
Six threads of the old client sent 3,098 batches without a pause while each rack in turn got SIGTERM and stayed down for 3 s. None failed, and the slowest took 0.42 s.

## Two real builds

The second build came from a patch of twenty lines. It raised the level and the protocol, added a field to a commit, the state, a greeting and a receipt, and from level 2 on refused keys that begin with `forbidden`.
Such a key was taken at every step before `finish`, and refused after it. An old node then exited, and an old gateway refused its calls, which went to the others.

`bench/rolling_upgrade.py` played a camera's night through each story, on ten nodes in five racks, with the old build as the client. Each night had 10,584 batches with objects in 130 s, and 2.77 million rows of answers, all of which were checked.
These were unoptimised builds on one overloaded machine, so the waits show only that nothing stalled.

| story | failed | wrong | slowest batch |
|---|--:|--:|--:|
| all five racks, with no pause between them, and `finish` | 0 | 0 | 225 ms |
| three racks, and back | 0 | 0 | 376 ms |
| three racks; a fourth is killed for 15 s; the rest, and `finish` | 0 | 0 | 353 ms |

CI has only one build. So `SKYWEAVE_ACT_OLDER=1` has a process act as if it had one level less. To act newer would have let a mistake raise a real ledger to a level whose rules nobody has written yet.
