# An outage in the middle of a result that was being ingested was called `InvalidInput`

**Found by** an independent tester of the clients, who wrote no script.

**How it showed.** If the reading of `result` broke off, `sky.ingest(name, result)` told its caller to mend the input, and not to try again.

**Cause.** The result was read through Arrow's C interface, which keeps an error's words but not its kind.

**Fix.** A `Result` is now read directly (`python/skyweave/_tables.py`), so its error is raised as it is. If the caller gave a key, `Unavailable` becomes `OutcomeUnknown`, because an earlier call may have stored a batch under that key. The test raises the outage from the result's `batches`, and stops no node.

**Test.** `test_an_outage_in_the_middle_of_a_result_is_reported_as_one`, in `tests/test_streams.py`, was seen to fail without the fix.

**Cost.** None.

**Independent check.** All the nodes, or the only gateway, were killed just after a result of two million rows had begun to be ingested into another store. The call raised `Unavailable`, or `OutcomeUnknown` if it had a key, and nothing was stored. Once the cluster was back, the same key and result stored every row.
