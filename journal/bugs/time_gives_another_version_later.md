# A time gave another version after a slightly slow writer had come

**Found by** an independent tester.

**How it showed.** A reader asked an embedded store for the present time. A process whose clock was 1.8 s slow then stored a batch, which was dated before that time.

**Cause.** A query by time had stopped writing an entry, and any clock within two seconds of the store's was believed.

**Fix.** A process goes by its own clock only within 10 ms of what the store expects. Beyond that, the file system's clock decides by being nearer to one of the two. A reader waits until a time is 20 ms old, so that no other user's clock is still before it. A small correction of the machine's clock does not begin its probation again.

**Test.** `test_so_is_one_whose_clock_is_only_a_little_wrong` in `tests/embedded/test_wrong_clocks.py`.

**Cost.** A query for the present time, and a back-up, wait up to 20 ms.
