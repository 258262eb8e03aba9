# A message of 304 bytes aborted the gateway or node that read it

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `null_column_aborts_servers` sends a struct whose field declares 2^62 nulls, with a ping, as a
parameter of Flight SQL, and to a node.

**The cause.** A column of nulls takes no bytes, so nothing bounded its length. Arrow makes a bit for each value while
it checks a struct, and a failed allocation cannot be caught.

**The fix.** `wire/declared.rs` adds up the declared lengths before anything is decoded. A gateway no longer decodes rows
that come with a request's first parcel, so rights are checked before any rows are.

Two more ways for a small message to be costly to decode are closed in the same place: views of strings that all show one
long text, and many batches that each get a copy of a wide dictionary's structure.

**The test.** `test_a_column_that_declares_endless_nulls_is_refused` in `tests/sharing/test_gate.py`.

**The cost.** A column that takes no bytes may have 67 million values in one message, which is twice what the limit on a
batch let through. Between servers, and for a restore, it may have 4,000 million.

**Independent check.** The script passes, but partly for other reasons: a ping's rows are no longer decoded, and a revoked user's pass is refused.
The test sends the same bytes with a batch and with a good pass, and is told that they declare too many values, so it does reach the check.
It failed on 5aa71dc. The HTTP port reads no Arrow.
