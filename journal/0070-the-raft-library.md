# Which Raft library runs the ledger

The ledger had to leave etcd for a released Raft library. There were two candidates. Both were resolved by cargo and
their sources and issue lists were read. Only `raft` was then built into a ledger, so there are no timings of `openraft`.

| | `raft` 0.7.0 | `openraft` 0.10.2 |
|---|---|---|
| shape | a state machine that is handed messages and ticks | a set of async tasks with a runtime trait, a network trait and two storage traits |
| how much there is to trust | its core, `raft.rs`, is 53 KB without comments, and was read whole | 81,000 lines with its tests |
| changes since the release | 32 commits in four years. By their subjects, none mends a fault of safety in 0.7.0 | its issue 2118, still open, reports that a new leader counts entries as flushed that are still being written |
| under a seeded simulation | yes. Its one random number is the election timeout, which a range of one value removes | yes, through its own deterministic runtime |
| joint changes | one entry to enter and one to leave, both proposed by us | built in |
| dependencies | `protobuf` 2 (RUSTSEC-2024-0437), `slog`, `rand` 0.8 | no protobuf |

**We chose `raft`.** The ledger writes its log while it goes on serving, which is just the case that openraft's issue 2118 is about.
And our rules for old disks have to reach into the start of a member, which is easy when the library owns no task and no file.

What the choice costs, and what is done about each:

- **protobuf 2 can be made to overflow its stack.** It parses only what a caller with a ledger member's own certificate has sent.
  A gateway's requests and the files on disk are postcard, and never reach it.
- **raft-rs#557 is missing.** Its author and etcd's both call it an optimisation for reordered messages. The simulation reorders and
  duplicates messages, and shows no harm.
- **It needs `protoc` to build.** `protobuf-build` 0.14.1 carries one for Linux on x86-64, ARM and POWER, for Intel Macs and for Windows,
  and uses it if the system has none of version 3. On an ARM Mac, `PROTOC` must name one. `etcd-client` needed the system's everywhere.
- **`batch_append` is not used.** By our reading it can add entries to a waiting message that has none and whose index is another.
  Proposals are gathered before they reach the library instead.
- **Read indexes are not forwarded by the library.** A duplicate of a forwarded request would use its context a second time
  (etcd#20418). A follower asks the leader by a call of ours, and only the leader makes contexts.
- **`rand` 0.8 turns on a feature of `getrandom`,** which `ring` shares, so the first build after this change compiles DataFusion again.
