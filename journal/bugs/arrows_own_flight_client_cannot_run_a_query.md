# Arrow's own Flight client could not run a query

**Found by** an independent tester of the connectors.

**How it showed.** `pyarrow.flight` failed on `SELECT 1`, as it decoded our reply.

**Cause.** The reply left out its descriptor. The only driver that we tested does not look at it.

**Fix.** The reply has it.

**Test.** `test_arrows_own_flight_client_can_run_a_query`, in `tests/flight_sql/test_queries.py`. It fails on 5727d02d.

**Cost.** None.

**Independent check.** A tester read the change and tried other cases of its kind, and found nothing.
