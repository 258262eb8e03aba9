# A relation of DuckDB that hides a stream is acknowledged with no rows if it is sent again

**Found by** an independent tester of the fixes.

**This is open.** A sender who tries again with the same relation gets a receipt for fewer rows than it had, or none.

**How it shows.** `relation_over_a_stream_is_sent_empty` makes a relation of Polars' `collect_batches()`, and ingests it twice. DuckDB gives it no rows the second time, and no error.

**What was tried.** [Streams and lazy frames](bug-retry_of_a_polars_stream_stores_the_rest.md) are refused the second time. That cannot be done here: most relations can rightly be read again, nothing in one says which kind it is, and a failed call may leave any part of the stream, so fewer rows prove nothing. Refusing every second reading would break the usual case.

**What to do meanwhile.** Make the relation anew for each attempt, or pass the stream itself. The receipt's `rows` says how many were stored.
