# Following the ledger without loading its leader

Every gateway pinned a version twice a second to keep up with the log, and ten times a second while one of its clients followed a catalog. A pin needs a read index, which is a call to the
leader and a round of heartbeats. Pins share one only if they overlap, and those of different gateways seldom do. A test had said that forty followers cost two calls, but they all asked in the same instant.

A follower needs recent entries, and not the latest. So it now sends a long poll to its own member. That answers when it has a new entry, or after 400 ms, and the entries come with the answer.
The member asks the leader only if no quorum has confirmed it in the last 250 ms.

These are the calls that other members made to the leader for a read index, in ten simulated seconds with 50 commits a second. The test is `following_costs_the_leader_no_more_...` in `crates/ledger/tests/logs`.

| gateways, each looking ten times a second | calls |
|---|--:|
| 40 that pin | 3,200 |
| 40 that poll | 160 |
| 400 that poll | 160 |

Two other designs were considered and not built.

- **Never ask the leader.** A member with a stuck disk still hears heartbeats, so it would serve an old log for ever, and its gateways would not see their leases fall due.
- **Push each entry to every gateway.** That is forty messages for each commit, which takes ten among the members. A poll lets each gateway choose how often it hears.

Nothing that is promised rests on the 250 ms. Queries, collection and the first page of a history still pin. So does a gateway whose poll is behind what a node has seen, or that is out of touch with the nodes.
