# The console drew bars of a negative size when its token was lost

**Found by** a test that failed once, by chance.

**How it showed.** `test_a_download_that_breaks_off_leaves_no_file` failed once, by chance, because the browser had logged errors about rectangles with a negative width. It has no script.

**Cause.** When a token stops working, the console hides its panels and asks for another. The histogram is then drawn again to fit its size, which is less than its borders.
Every test of the console forgets its token just before it leaves the page, so any that showed a histogram could fail if the page refreshed in that instant. The code is as it was in 5aa71dc.

**Fix.** A chart's area is never less than nothing (`crates/web/console/chart.js`).

**Test.** `test_no_script_fails_when_a_lost_token_hides_the_histogram`, in `tests/web/console/test_matching.py`, waits for that refresh. It failed without the fix, and passed five times of five with it.

**Cost.** None.

**Independent check.** The fix was only read, and not run. It changes nothing for a chart that is larger than its borders.
