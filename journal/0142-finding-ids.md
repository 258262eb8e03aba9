# Finding ids that are in no order

**The problem.** Rows are in order of key, so the least and greatest ids of a block usually span nearly all ids, and rule nothing out.
The aim is 1,000 ids among 100 million rows, or one object's light curve, in 50 ms.

## Options

| | bytes a row | 1,000 ids among 100,000 blocks |
|---|--:|---|
| a Bloom filter for each block, wrong once in 100 | 1.2 | not built. It takes 100 million probes, and each block passes for some id, as 0.99 to the power of 1,000 is next to nothing |
| the same, wrong once in 100,000 | 3.0 | not built. About 1,000 blocks pass for nothing, and it still takes 100 million probes |
| a Bloom filter for each segment | 1.2 | not built. It names no block, and each segment passes for some id |
| **a hash table from id to block, for each column** | 3.1 | one probe for each id and segment |

A bucket has about 64 entries, each with at least 13 bits of hash and the number of a block, and has a checksum of its own. An object whose detections are in one block has one entry.
The blocks that the table names are then read, and kept only if they do have an id. The answer is therefore exact, and is the same as that of a node which has fetched the column and scans it.

A list of 1,000 ids, of which 10 were there, took 0.24 ms in a segment of 118,000 rows and 0.30 to 0.50 ms in segments of 500,000. At that rate 100 million rows would take 60 to 100 ms of one core,
before the other columns are read, shared among the nodes that hold them. That is an estimate, and no whole look-up has been timed.

## Which columns get one

A store is not told which column is the id. It makes a table for each compressed column of `Int64` whose blocks are sparse and overlap (`Outline::is_scattered`). In Hipparcos and Gaia that is the id alone.
Other such columns, like an object's id in a catalog of detections, get one too. Ids that are text or `UInt64` do not, and their columns are scanned. So is a visit that has not been merged.
