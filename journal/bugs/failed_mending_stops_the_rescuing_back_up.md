# A mending that failed stopped the back-up that would have saved the store

**Found by** an independent tester of the operator's tools. Our own mending of the ledger had caused it.

**How it showed.** A served store of 6,200 batches lost the page of `writers`, or the newest of `log`. It answered until its mending ran and failed.
`health` then asked for a back-up, but every back-up and query failed, and the store never opened again.

**Cause.** Every call read those two pages, and succeeded only while SQLite had them cached. The mending wrote a checkpoint through the same connection, after which they were no longer cached.

**Fix.** [The ledger is mended into a new file](../0620-mending-into-a-new-file.md), and nothing is written to the damaged one.
A process remembers how its log ends, and answers from that if the file is damaged and the witness has seen no later entry.

**Test.** `tests/embedded/test_mending.py`. An older test made the mending fail with a trigger in the damaged file, which no longer stops it. It now blocks the folder `ledger.damaged`, and asserts what it did before.

**Cost.** A commit looks up its writer a few more times, in a page that it has just read. The decision lists the rest.
