# An all-sky table in order of RA was refused as being in hours

**Found by** an independent tester.

**How it showed.** The table ran from 0 to 360 degrees, and had a star at 24.0005.

**Cause.** The scan stopped at the first RA above 24, but the verdict allowed up to 24.001.

**Fix.** Both use one constant (`batch/src/doubts.rs`).

**Test.** `test_a_sky_in_order_of_ra_is_not_taken_for_hours_at_24_degrees`, in `tests/files/test_positions.py`.

**Cost.** None.
