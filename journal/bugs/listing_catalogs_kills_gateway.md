# Lists of catalogs that nobody read could fill a gateway

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `listing_catalogs_kills_gateway` asks many times for the catalogs, or for Flight SQL's tables, and
reads nothing.

**The cause.** HTTP/2 keeps a whole reply until it has been read, and only the rows of queries were charged.

**The fix.** `wire/outflow.rs` charges every large reply to its user until its bytes have left. Where there is no room,
a reply that can be asked for again ends in a refusal. A query or a batch is refused before it begins, or not at all.

**The test.** `test_lists_of_catalogs_that_are_not_read_do_not_fill_a_gateway` in `tests/sharing/test_gate.py`.

**The cost.** A new stock of 384 MiB for each priority.

**Independent check.** The script passes. Both cases of the test failed on 5aa71dc.
