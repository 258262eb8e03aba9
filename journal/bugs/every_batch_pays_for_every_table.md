# Every batch pays for every table

**Found by** an independent tester.

**How it showed.** A camera's batch costs a gateway several times as much once users have stored some thousands of small tables.

**Cause.** By reading, each batch goes through all the catalogs several times: in `Debt::standing`, `unfiled_bytes`, `digest_at` and `recall_totals`.

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/every_batch_pays_for_every_table.py` is expected to fail.
