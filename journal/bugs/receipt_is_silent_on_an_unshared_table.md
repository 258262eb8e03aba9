# A receipt says nothing of a table that was unshared as its batch was stored

**Found by** an independent tester of the clients, as a lead, and then shown by a developer.

**How it shows.** A sender asks for a match with another's shared table, which is unshared or dropped while the batch commits. The batch is stored, and the table is in neither `matches` nor `unread`.
With the two calls a few milliseconds apart, that happened in 116 of 150 tries for an unshare, and in 2 of 150 for a drop. No receipt had wrong pairs.

**Cause.** `readable`, in `crates/cluster/src/gateway/guarded.rs`, leaves out each table that the caller may no longer see. That keeps another sender's private tables secret, but it also covers those that this caller named.

**Fix.** The client lists as unread each table that its call named and its receipt lacks. [Entry 0732](../0732-reading-for-a-receipt.md) says why it is the client that does so.

**Test.** `test_a_receipt_names_a_table_that_is_no_longer_shared_as_unread`, in [`test_staying_private.py`](../../tests/cluster/test_staying_private.py).
