# After narrow batches had been retracted, a space of 10 MiB held 40

**Found by** an independent tester of the core.

**How it showed.** Retracting one alert of 15 kB freed nearly a whole private space, again and again.

**Cause.** Small batches are pooled, and their rows counted for the average width of all that had ever been in the pool, retracted or not.

**Fix.** A retraction takes its batch out of the pool. It frees the share of its rows, and never more than the pool's largest batch. Listing every batch would be exact, but a user could then make every gateway's memory grow.

**Test.** `retracting_narrow_batches_does_not_make_wide_ones_count_as_narrow`, in `crates/ledger/src/sizes.rs`.

**Cost.** One more number for each private catalog in a checkpoint. A small batch's retraction can still be wrong by the size of one small batch, until its rows are purged.
