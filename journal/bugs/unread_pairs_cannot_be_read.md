# The pairs of a very large receipt could not always be read afterwards

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `unread_pairs_cannot_be_read`, a receipt had 13 million pairs, which are too many to come with it. Reading
`receipt.matches` after the store's `with` block raised `OutcomeUnknown`. When the same key was sent again with a catalog that had been
created later, reading that catalog's pairs raised too, though a small receipt gives no pairs for such a catalog.

**Cause.** Those pairs are read by a new query. A closed store refuses any new query. And a receipt and a query each had their own rule for
which catalog a name means.

**Fix.** A receipt with unread pairs keeps its connection, as a result does. A query that names a batch finds its catalogs by the receipt's
own rule, `catalog_for_batch`. That also mends `sky.match(..., batch=key)` and `skyweave ingest`.

**Test.** `test_unread_pairs_can_be_read_after_closing_and_with_a_catalog_that_came_later`, in `tests/cluster/test_receipts.py`.

**Cost.** None.

**Independent check.** The script passes. On a cluster, both catalogs of a receipt with 13 million unread pairs were dropped and made anew, with the same key and other rows.
The receipt still gave all 13.2 million pairs. Once its version had expired, reading them raised an error that said so.

The test was later seen to fail on `5aa71dc`.
