# How a member keeps, sends and serves its log

[0071](0071-why-the-ledger-is-safe.md) has the rules for safety. These are the other choices. Unless a number is given, the
option that lost was only reasoned about, and not built. [0076](0076-the-ledger-measured.md) has the measurements.

## The whole log is in memory

| option | for | against |
|---|---|---|
| read old entries and checkpoints from the files | little memory | every read can fail, be slow or be damaged, in the middle of Raft's own calls. It needs an index, a cache and an asynchronous way to fetch entries |
| **keep all of it in memory** | the files are read only at a start and by the scrubber. A damaged file is never served, and is mended without the network | memory of two checkpoints and the entries since the older one |

etcd took 370 to 535 MB under a comparable load ([0017](0017-ledger-members-that-return.md)), and a gateway holds the decoded state anyway.
If no gateway folds the log, a member's memory grows as its disk does. Nothing bounds that but the steward.

The plan was to mend a damaged file from the other members. A running member has a checked copy closer to hand, so it writes all its
files again from memory, and keeps its vote meanwhile. Damage that is found at a start is mended from the others, by copying their log.

## A checkpoint is a part of the log

The usual design has snapshot files beside the log, and a way to send them. But our checkpoints are made by a gateway, so they would
also need a way to reach three disks before the log is cut. Sending them through the log in pieces of 256 KiB does both, with no new
file and no new transfer. Large entries go the same way, so no message is much larger than a piece and no heartbeat waits behind one.

Our first idea for a large entry was to append all its pieces at once. Other commits would then wait for the whole of it, and the
member would have to decode one frame of hundreds of megabytes. So each piece is a proposal of its own, and a last slot names them.
The price is that two checkpoints can overtake an upload. The entry is then void on every member, and its append is refused.

## One task makes the files follow the log

Raft's `Ready` is not written as it comes. The log in memory notes from where the files differ, and one task writes all of that with one
`fdatasync` into a file of 4 MiB that another task has filled with zeros. A failed write is tried again in a new file. So to Raft a full
disk, a failing one and a stuck one are all just slow, and nothing has to pause or restart the process, as etcd's guard did.
Because no vote is stored, only answers about entries wait for the disk. A leader whose disk is 240 ms behind a quorum's hands over.

## Elections

A tick is 20 ms. The member at the first place stands after 200 ms of silence, and each later one 40 ms after that. With random timeouts
a split vote costs a second timeout, which would not fit in 500 ms. Fixed ones also keep the library's own random numbers out of the simulation.

Such short timeouts would never elect anyone across a slow network, or among starved processes. We first thought of backing off while
elections fail, but a member would then be slow to fail over just after an outage. Instead each member times its calls to the others,
and gives Raft fewer ticks when a quorum takes more than 60 ms to answer.

## The client

- A proposal goes to the leader, and any other member passes it on. So a gateway that can reach one member can commit.
- Its answer brings the entries that the client lacks. With 200 appends under way each answer would bring the other 199, so only four ask at a time.
- A pin goes to a member that the client drew at random. That member asks the leader for one read index for all who wait, and serves the entries itself.
  Gateways that only follow the log use [a long poll](0150-following-the-ledger.md) instead.
- Every request names the ledger and the checksum of the newest entry that the client has seen. That replaced about 70 lines of `ledger.rs`,
  which guessed from a gateway's pauses when to read its last entry again.

## The connection

Members speak plain frames of postcard over mutual TLS, on one connection for each direction. gRPC would have brought HTTP/2's own
tasks and flow control to every heartbeat. A member does all its work on one thread, and its handshakes on another.
