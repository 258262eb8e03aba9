# What a batch was charged, what it counted for and what its retraction freed all differed

**Found by** three independent testers, of the core and of the store.

**How it showed.**
- Light curves of a star at a corner of four cells filled 38 MiB of a quota of 10.
- 593 batches of one wide row filled a quota. When all had been retracted, only 135 fitted again.
- Small, wide batches beside a narrow one that was replaced again and again stored 40 MiB, which counted for 4.

**Cause.** A small batch was admitted by its share of a log segment, which has no margins, but a table counted for its segments, which get them in the flush. Batches under 16 KiB were pooled, and each freed a share of the pool by its number of rows.

**Fix.** [One rule](../0642-one-charge-for-a-batch.md): a batch is charged once, for its own rows, and its retraction frees just that.

**Test.** `crates/ledger/tests/state/quotas.rs`, of which three failed before the fix, and `test_a_batch_is_charged_for_its_own_rows_and_its_retraction_frees_just_that`, by every route, in `tests/cluster/test_admission.py`.

**Cost.** Every gateway keeps about five bytes for each batch that a private table shows. A batch counts for 256 bytes at least. Margins take disk that no quota counts: a few percent as a rule, and three times the rows' own at a corner of cells.
