# One walk for all visitors, and a shorter `make test`

From a fresh clone on 32 cores, `make test` had grown from 38 minutes to 62. The times of the files in `target/` showed where they went.

| part | minutes |
|---|---|
| the libraries, until DataFusion's metadata is written | 10 |
| our crates and their tests, with assertions | 11 |
| our crates again, without | 12 |
| the Rust tests, of which the seeds took 288 s | 10 |
| the Python tests and the nights | the rest |

## The SQL crate

Its library was 151 MB, and one codegen unit was 59 MB. `nm` found 25,726 copies of `stacker::grow` in it. sqlparser's walk is generic over
the visitor, and guards the stack at each of about 550 types of syntax. We had nearly fifty visitors and closures, so we had that many
copies of the whole walk.

`crates/query/src/walk.rs` now calls the visitor through a pointer, so there is one walk that reads and one that changes. Clippy refuses sqlparser's own.

| at opt-level 3 | before | after, on a busy machine |
|---|---|---|
| from the crate's metadata to its library | 578 s | 72 s |
| the library | 151 MB | 44 MB |
| `make build`, with the libraries built | 11.7 min | 3.9 min |

A lower opt-level was not tried, since the crate also has code that runs for each row. The pointer's cost in planning was not measured.

## The Rust tests

- The seeds' time is simulated, so they now run beside the second build.
- The seeds' tests ran on the system's allocator, though `simulate` has mimalloc. They now have it too. A profile of `simulate` was flat, with nothing else to gain cheaply.
- `scripts/rust_tests.py` runs the other programs side by side. They took 129 s at a load of 75, and about 280 s in turn before.
  Those that start real clusters still take turns, for the reasons in [0047](0047-a-quicker-and-steadier-suite.md).
- `make build` no longer builds `simulate`, which it would otherwise replace while the seeds' tests run it.

## What is left

These are the times of parts. The whole was not timed again from a fresh clone when this was written.
Six of the first ten minutes are a chain of DataFusion's crates, each waiting for the metadata of the last. The Python tests keep their five workers,
because more would give the fault tests new neighbours. They now print their slowest thirty.
