# Each corrected galaxy costs a scan of all radii

**Found by** an independent tester.

**How it showed.** After each upsert, withdrawal or retraction, the next visit with a column as its radius reads that whole column.

**Cause.** The radii that a gateway keeps are given up whenever a row has gone, although a bound that is too wide is still true (`gateway/src/receipt/radii.rs`).

**Fix.** None has been tried yet.

**Test.** `tests/known_issues/each_corrected_galaxy_costs_a_scan_of_all_radii.py` is expected to fail.
