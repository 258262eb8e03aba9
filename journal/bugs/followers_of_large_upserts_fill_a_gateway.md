# Followers of large upserts fill a gateway

**Found by** an independent tester.

**How it showed.** `follow` and `batches` read the ids of up to a thousand upserts and withdrawals for each page, which can take a server past its 4 GiB. A second script showed the same through `batches` on a served store.

**Cause.** A batch's record keeps the ids that it withdrew. `records_after` (`gateway/src/view/keys/reading.rs`) is bounded by a count of records, and the page is cut to 8 MiB of ids only afterwards.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/followers_of_large_upserts_fill_a_gateway.py` is expected to fail.
