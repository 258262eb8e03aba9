# Files and HATS over HTTP

**The problem.** Public HATS catalogs are served over HTTP, where folders cannot be listed. Like LSDB, we take the partitions from `partition_info.csv`.
The number of rows is checked against the properties, as it is on a disk.

**The library.** `object_store` has an HTTP store, but its feature would rebuild DataFusion. `reqwest` was in the build already, with TLS.
It also lets us read from a server that ignores `Range`, as Python's own does. Such a file is downloaded once into `TMPDIR`.
Asking such a server again for each piece would take time in the square of the file's size.

A file is found by asking for its first byte, which gives its size and shows whether ranges work. Each later reply must have the same size and the same `ETag` or date.
Fetching in pieces is the code that S3 uses. Only `Table::open` follows an address, and no server calls that.

**Limits.** Every partition's footer is read when the catalog is opened, and a region does not yet choose among partitions. So a cone of a large remote catalog fetches its positions whole, which LSDB would not.
Each request makes a new connection. This was tested only against a plain HTTP server on loopback.
