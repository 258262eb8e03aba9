# A table in small batches, each with a large dictionary, killed the gateway

**Found by** an independent check of another fix.

**How it showed.** An independent check of [the budget](slow_readers_kill_gateway.md) ingested 900 rows with the
ordinary client, one to a batch, with a categorical column whose dictionary had 6 MB. The gateway passed 4 GiB. It has
no script.

**Cause.** A decoded batch keeps its whole message in memory, but was counted by its rows alone. So thousands were
gathered before any was sorted. An upload to a statement kept each batch as it came, however small, which a padded
message could exploit in the same way.

**Fix.** Sorting counts what each batch keeps from being freed (`store/footprints.rs`). An upload to a statement is
copied, and its small batches are joined. In case another charge is wrong, a gateway whose budget is spent now ends even
queries that seem to hold nothing.

**Test.** `test_small_batches_do_not_each_keep_their_whole_message`, and the tests in `store/footprints.rs` and
`sharing/shedding.rs`.
Its case of an ingest fails without the fix. Its case of a statement passes either way, for no test sends a padded message.

**Cost.** An upload to a statement is copied once more.

**Independent check.** The part for statements now has a test,
`small_batches_are_joined_and_keep_nothing_of_their_message`, which was seen to fail without the fix. The fix had also
made a new bug. Batches were joined by the memory that they take, and nulls in a list take none. So 2,300 rows of a
million nulls each, which 5aa71dc counts, ended in an internal error, `offset overflow`. Each item now counts as a byte,
as it does elsewhere. The test is `lists_whose_items_take_no_memory_are_not_joined_until_their_offsets_overflow`.
