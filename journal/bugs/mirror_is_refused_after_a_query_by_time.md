# A query by time spoilt a mirror's next refresh

**Found by** an independent tester.

**How it showed.** A mirror was asked for the present time, and was refused after its next refresh.

**Cause.** The query appended an empty entry, so that no commit under way could get an earlier time. The mirror had then gone its own way.

**Fix.** An embedded store's query writes nothing. Each process locks a byte while it commits, and the query waits until none does, or until a later version has come.

**Test.** `test_a_query_by_time_writes_nothing_to_the_ledger` in `tests/embedded/test_copies_that_go_on.py`.

**Cost.** Four more calls to the kernel for each commit. A process of release 0.6 does not take that lock, so its commit in the same millisecond can be missed.
