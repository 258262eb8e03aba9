# Format 12, and old entries' verdicts

## The problem
The ledger stores entries and not verdicts, so a gateway judges each again when it starts. Several fixes change how an entry is judged. Made in place, a stricter quota would void a batch that was acknowledged, and a fairer count of retracted rows would store one that was refused.

## The options
| option | why not |
|---|---|
| check only in the gateway | Two gateways that each find room would pass a quota together, and no gateway can order a drop and a part |
| a new kind of entry for each changed rule, as for formats 9 and 10 | Commits, groups, associations, drops and renames would each need a twin |
| **mark each old entry as it is read** | chosen |

An entry of format 11 or earlier is wrapped in `OfFormat11`, and `old_rules.rs` lists the four rules that differ while it is applied. Format 12 adds only variants and one last field, so format 11 is read with today's types. Back-ups have no entries, and keep their format.

The new format also has the entry that [closes a call](0520-settling-a-call.md), and the author of each change. The ledger now judges that author again, as it does a batch's, so a retraction cannot land after its grant has ended.

A table's least weight in a quota came from Arrow's `Fields::size`, which a new version of Arrow could change. `table_weight.rs` now has that formula with fixed numbers. We compared the two on 70 nested columns with 0 to 69 notes each, found them equal, and pinned the sum in a test.

## The test
`tests/backup/test_old_verdicts.py` opens a store, a cluster and a back-up that 5727d02d made. They have an `associate` over its quota, a batch that was refused after a retraction, two loads that raced a drop, a batch sent by a leaked grant, and a column with a NUL.

## Entries that no follower could pass
A review found no such entry, but also nothing that would contain one. An entry is now decoded before it is appended, which costs its proposer one more decoding. A gateway whose following, flushing or steward panics now exits, where it used to go on answering without them.
We did not make a panic void its entry, for the verdict would change once the panic was mended. Nor did we turn on overflow checks, which could make a panic of an old entry that replays today.
`a_gateway_whose_follower_has_panicked_exits`, in `crates/cli/tests/cluster/servers.rs`, needs no hook. With a gateway's own key, it appends the release of a node that never joined, which no steward would propose.
