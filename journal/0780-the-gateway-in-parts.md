# The gateway in parts

## The problem

`crates/cluster` had 23,800 lines and played every role. `Gateway` had 164 methods in 45 files, and each of them could reach all of its fields.
Reading imported writing for the sake of saved results, and writing imported reading for receipts. Flushing lived under `write`, and saving under `read`.
Nine files of shared code asked whether the store was embedded. Nobody could tell from a file what it might touch, so two people could not safely work side by side.

## What we did

There are now four crates: `runtime`, `node`, `gateway` and `embedded`. Each folder of the gateway has a struct that owns its state, and holds the parts below it.
Only `service` knows the `Gateway`. `crates/gateway/tests/imports.rs` fails if a part names one above it.

Three knots had to be cut, and the rest was moving files.

- **A save was a query that wrote.** The reader now gives an `Answer`, which is planned but not begun. The service either streams it or hands it to the writer, which
  begins it with a `Saving`. The three kinds of question each had their own branch for saves, and those have gone.
- **One function both proposed entries and checked the room for batches.** Flushes and key files used it, so upkeep needed the writer. Proposing and renewing copies are now in `replication`, and the writer checks room first.
- **The embedded store reached into the gateway, and the gateway into it.** The gateway now has a `Host` with two methods, one for the upkeep before a batch and one for health. The schedule of tidying moved to the `embedded` crate.

## What we did not take from the design review

| it proposed | what we did, and why |
|---|---|
| `embedded` wraps the whole service. | A wrapper would repeat 29 methods in order to change two. |
| `upkeep` imports the writer's commit. | It needs only `replication`. The writer imports `upkeep`, to say which log segments are its own to flush. |
| The client stops importing the gateway. | With incremental builds, an edit to the gateway's private code costs the crates above it seconds. `Sky::open` would have had to move, for little. |

## What it cost

The first build after the split did not compile: with one more layer of `async fn`, the future that opens a store passed the compiler's limit of depth. Boxing the flush on opening ended that.
The simulation and all the gateway's tests passed unchanged but for their imports.

A full build of our own crates from the gateway upwards took 10 minutes of processor time in the new `quick` profile. Its incremental caches take 3 to 5 GB for each checkout, and as much again for clippy.
We had guessed a third of that, and filled a disk.
