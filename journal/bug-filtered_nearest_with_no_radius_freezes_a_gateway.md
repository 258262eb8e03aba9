# A filtered match with no radius froze a gateway

**Found by** an independent tester of matches.

**How it showed.** Long after the match had timed out, a gateway of one core answered no query, and held over a GiB.

**Cause.** With a filter, each cell names every right segment. The gateway planned all the cells of a request at once,
before it asked for their memory.

**Fix.** A request ends once its names take 4 MiB. The next is planned only when that one has been given memory, and not
at all if the caller has gone.

**Test.** `tests/sharing/test_no_radius.py`.

**Cost.** Such a match has more requests. Its work still grows as the product of the cells and the right segments.
