# A server wrote to a mirror that had been replaced under it

**Found by** an independent tester of the embedded store.

**How it showed.** One `health` call to such a server made every later opening of the mirror fail.

**Cause.** The server greeted its node before it looked at the ledger, and the greeting wrote its stale position among the segments.

**Fix.** A greeting writes no position to an embedded store. Its log does that, after checking that it is still the store's own.

**Test.** `test_a_server_writes_nothing_to_a_mirror_that_has_been_replaced`, in `tests/embedded/test_copies.py`.

**Cost.** None.

**Independent check.** A tester sent ingests, a drop, an expire, a back-up, SQL and health to a server whose mirror had been replaced, and also refreshed a served mirror in place. Those calls were refused, and the mirror opened whole each time.
