# Which libraries, and why they are pinned

## The problem

Arrow's types cross every boundary here: DataFusion, Flight, Parquet and the Python binding must all
be built on one release of it, or a `RecordBatch` of one is not a `RecordBatch` of another. The
library that moves slowest therefore sets the version of all the others.

## What was tried

An empty crate with all of them in it, built on Rust 1.95 before any of our code was written.

| wanted | found | result |
|---|---|---|
| `datafusion-distributed` 5.0 | not published | 4.0.0 |
| DataFusion 56, Arrow 60, PyO3 0.30 (the newest) | 4.0.0 needs DataFusion 55 | DataFusion 55.3.0, Arrow 59.3.3, PyO3 0.29.3 |
| `etcd-client` 0.21.1 | shares tonic 0.14 with Flight; needs `protoc` | kept; the Makefile installs `protoc` |
| `uuid` 1.30.1 | requires another crate that could not be resolved | 1.29.3, through `Cargo.lock` |

Together they are 459 packages and build in 3 min 23 s on 32 busy cores. The set is pinned with `=`
in `Cargo.toml`, and moves as one.

## What failed

`datafusion-distributed` with only its `grpc` feature does not compile beside a DataFusion that has
`sql` on: it matches on DataFusion's error type without the SQL variant. Its own `sql` feature must
be on whenever anyone's is. The empty crate, with default features, had hidden this.

## Left out on purpose

- **cdshealpix's cone coverage, and the `moc` crate that calls it.** It misses cells. We use its
  `hash`, `center` and `neighbours`, and bound everything else ourselves (0002).
- **The platform's `sin` and `asin`,** for deciding pairs. Two machines may differ in the last bit.
- **`object_store`,** for segments. It never syncs.
