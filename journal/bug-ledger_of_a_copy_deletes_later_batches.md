# The ledger of a copy of an embedded store had the original's later batches deleted

**How it showed.** A store was copied. The original took one more batch, and the copy four retractions. With the copy's ledger in its place, the original opened, and swept that batch.

**Cause.** That ledger has the right name, is further on, and names no missing segment. So it passed every check of [the earlier fix](bug-embedded_store_deletes_a_strangers_segments.md).

**Fix.** Beside the ledger's position, the segments now remember a hash of its last entry. A ledger that has another entry there is refused before anything is written, so the right one is still accepted afterwards.

**Test.** `test_the_ledger_of_a_copy_that_has_only_taken_rows_away_is_refused`, in `tests/embedded/test_wrong_ledger.py`.

**Cost.** Each entry writes 24 more bytes, which are not synced.

**What remains.** The check says nothing if the copy has folded that entry away, if it happens to have the same one there, or if the copy's `highest-position` came along with its ledger.
Only the earlier checks are then left.
