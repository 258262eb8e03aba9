# The ledger's old formats are read in one place

**The problem.** The ledger is written with postcard, which has no field names or lengths. Format 10 could read format 9 only
because everything new was at the very end, where a missing field reads as zeros. A field in `Segment`, `Batch` or `Commit`
is in the middle of something else, and catalogs that change need all three. Back-ups had a like problem: their manifests are
`Contents` as JSON, so renaming a field of `Catalog` would have changed their format without anyone noticing.

**Options.**

| option | why not |
|---|---|
| Put new facts in side tables at the end of the state | It works once more, and then every reader must join a segment with its side table |
| A format with tags, such as protobuf or CBOR | Old logs would still need their own reader, and a checkpoint of millions of segments would grow. Not measured |
| Pass the format's number into each `Deserialize` | Every type would know of every old format, for ever |
| **Frozen copies of the old types, converted as they are read** | Chosen. It costs one file, which nothing else depends on |

**What was built.** `ledger/src/old_formats.rs` has format 10's `Entry`, `State`, `Contents` and the types inside them that are likely
to change. The same structs read postcard and a manifest's JSON. New manifests are of format 2. Small types such as `Member` and
`Calendar` are still shared, and must be copied there before they change.

An old commit becomes one with `fit: None`, which means what every commit used to mean: the columns must be the very same.
Saved results still use that, so it is not a path that only old logs reach.

**What is still outside.** Format 9 had a few rules that format 10 tightened. They are rules of `State::apply`, chosen by an entry
that has no `Since` around it and by `DropOfFormat9`. They read no bytes, and were left where they are.

**Tests.** `tests/backup/test_earlier_build.py` now also opens a store, a back-up and a folded store that 9d90355 wrote, and
compares every version's rows and every receipt with those of the same history lived by this build.

**Independent check.** A reviewer who wrote none of this had 9d90355 live a history of 46 versions, in a store and on a local cluster of
six nodes. It had a load in parts, two unfinished loads, one that was given up, a retraction, a name that was dropped and used again, and a saved
result. The store had a checkpoint, and the cluster a node that was draining. This build gave the same 52 answers and receipts from the store,
the cluster and the store's old back-up. It still did after 20 batches had changed the columns, after both loads had been finished, after a merge, and after
a new back-up into the old place had been restored. 9d90355 refuses the store once this build has written to it. No fault was found.
The review did not try an upgrade after a crash, or old and new gateways at once.
