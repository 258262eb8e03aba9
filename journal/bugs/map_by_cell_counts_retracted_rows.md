# The console's map by cell counted retracted rows

**Found by** the developer of the console, whose manual admitted it.

**How it showed.** After four of twelve merged batches were retracted, the cells of the map still added up to all twelve.

**Cause.** It left out a segment only if that had just one batch.

**Fix.** A segment whose batches are all retracted is left out. Those that may have some retracted rows share what the others leave of the catalog's exact count (`gateway/admin/overview.rs`).
The ledger does not know which merged segment has how many, so the map remains an estimate, as its page says. The counted map was always exact.

**Test.** `test_the_map_by_cells_leaves_out_retracted_rows_that_have_been_merged`, in `tests/web/test_changing_catalogs.py`. It fails without the fix.

**Cost.** None.
