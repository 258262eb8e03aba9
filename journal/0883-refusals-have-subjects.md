# Refusals have subjects, and a token outlasts a new field

## Decisions that read messages

[Four decisions](0781-one-entry-publishes.md) still compared messages, and we found a fifth, in the client's test for a rerun. All were about `InvalidInput` or `Conflict`.
We had expected to change some 400 lines, but nearly every such error is built by `invalid!`, so it took about 30. Both kinds now hold a `Refusal`, whose `Subject` may be a row, a match, memory, a key, or rows that came meanwhile.
Context that is added to a message no longer hides its subject, and a user's text can no longer pass for one.

Two places still read words, on purpose.

- The names that a `NotFound` suggests are cut out by their text. Some callers quote such an error in another, which would lose a type and so leak the names.
- The launcher looks for the advice to `join` in a node's trouble, which the health report has only as text.

## A narrowed token

Its purpose was a hash of the question's bytes, which the gateway made again from what it had decoded. One more field on either side would have changed them, and refused every reader during an upgrade.

- To hash the bytes as they arrived, the decoder would have to keep their place.
- To put the question in the token would make a token as large as a region's map.
- **Chosen:** hash an encoding in which each frame loses the zeros at its end. A new field that is `None`, `false`, zero or empty then leaves no trace. Two values of one type still differ, since a reader could put the zeros back.

A field whose default is anything else would break tokens, so it must not be given to a question.

## What stays for old data

| code | the stored data that needs it |
|---|---|
| `store/src/earlier.rs` | Packs of formats 2 and 3, until a sweep has rewritten them |
| `gateway/src/write/repeats.rs` | Fingerprints in the ledger that hashed a null structure the old way. Without it, a true repeat would be a conflict |
| `embedded/src/old_digests.rs` | Stores of release 0.2, whose entries name no writer |
| `client/src/rereading.rs`, and FK5 in `overlap.rs` | Rows that were stored as they were then misread. Without them, the same file would be stored twice |

We deleted what let members read the shorter messages of release 0.4, since every earlier process is stopped for this release. Tokens that begin with `sw1` stay good, for their holders have stored them.

The client crate needs the gateway's only through `embedded`, since an embedded store is a gateway in the caller's process. To cut that, opening a store would move to a new crate above both, with most of the client's tests. We left it.
