# Fewer kinds of entry

Five of `Entry`'s variants only wrapped another entry, to give it a field. Any wrapper could stand around any entry, in any order, though only a few of those nestings
meant anything. Whoever looked at an entry had to unwrap it first, and an entry that lacked its `Since` was quietly judged by a weaker rule.
[Fields can now be added](0751-fields-that-can-be-added.md), so the wrappers became fields of the entries that need them.

| now | before |
|---|---|
| `Change(ChangeRequest)` | `Change` and `Drain`, inside `Asked`, `LookedUp` or `Since` |
| `Nodes(News)` | `Found`, `Join`, `Greeted`, `Doubt` |
| `Replace` | `Flush` and `File`, inside `Since` |
| `Turn` | `AskTurn`, `EndTurn` |
| `Decide`, `Restore` | the same, inside `Since` |

Three things changed besides the shape.

- **A `since` that nobody sets is position 0,** the strictest. It used to be the entry's own position, which trusted every copy.
- **There is one way to drain.** `Change::Drain` used to skip both the count of racks and the guard against late orders, which only `Entry::Drain` had.
- **`Join` is gone.** Only tests still proposed it, and it could undo newer news of a node.

A flush and a filing share a variant, but not their rule. A flush must keep the number of rows and a filing the number of records, and to merge
those checks would have made each harder to read.

## The old readers that stayed where they were

The reader of etcd's files moved into `crates/upgrade`. These did not:

- **`store/earlier.rs`** reads old packs, which a node serves as they are until a sweep has rewritten them. `upgrade` imports `store`, so to move it, a node would have
  to rewrite all its data before it served any.
- **The gateway's `write/repeats.rs`** hashes stored rows again where an old fingerprint cannot be trusted. It serves only old batches, but it needs their rows. An upgrade has only the ledger,
  and new fingerprints would change the digests that clients hold.
- **The embedded store's `old_digests.rs`** needs a gateway, to read key files.
