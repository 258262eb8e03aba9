# A receipt says nothing of a table that was unshared as its batch was stored

**This is open.** **Found by** an independent tester of the clients, as a lead, and then shown by a developer.

**How it shows.** A sender asks for a match with another's shared table, which is unshared or dropped while the batch commits. The batch is stored, and the table is in neither `matches` nor `unread`.
With the two calls a few milliseconds apart, that happened in 116 of 150 tries for an unshare, and in 2 of 150 for a drop. No receipt had wrong pairs.

**Cause.** `readable`, in `crates/cluster/src/gateway/guarded.rs`, leaves out each table that the caller may no longer see. That keeps another sender's private tables secret, but it also covers those that this caller named.
No fix was tried. Listing the tables that the call itself named as unread would give nothing away.

**Test.** [`receipt_is_silent_on_an_unshared_table.py`](../../tests/known_issues/receipt_is_silent_on_an_unshared_table.py), which is expected to fail.
