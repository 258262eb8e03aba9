# A filtered match with no radius froze a gateway

**Found by** an independent tester of matches.

**How it showed.** Long after the match had timed out, a gateway of one core answered no query, and held over a GiB.

**Cause.** With a filter, each cell names every right segment. The gateway planned all the cells of a request at once,
before it asked for their memory.

**Fix.** A request ends once its names take 4 MiB. The next is planned only when that one has been given memory, and not
at all if the caller has gone.

**Test.** `tests/sharing/test_no_radius.py`.

**Cost.** Such a match has more requests. Its work still grows as the product of the cells and the right segments.

**Independent check.** An independent tester let such a match time out with `keep="left"`, as a self-match and as a save. The gateway was then idle, and another user waited under a second. **A smaller hole was found**, which 5727d02d has too.
With `allow_partial=True`, the gateway worked on for 3 to 6 s after each of five timeouts, and another user waited up to 6 s. By reading, the survey of missing cells walks through every cell's right segments without a pause.
That hole [is now mended](partial_match_with_no_radius_outlives_its_call.md).
