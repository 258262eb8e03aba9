# TAP jobs failed where they should have queued

**Found by** an independent tester.

**How it showed.** One user submitted sixteen jobs that each took medians. Several ended in `ERROR`, because other queries held the memory, and none was ever `QUEUED`.

**Cause.** A job tried again only if its query was refused at the start. Memory runs short while the answer is read.

**Fix.** A job begins again after any overload, for nothing has been sent to anyone. Its pauses are drawn at random and grow, so jobs that failed together do not meet again.

**Test.** `test_a_job_that_others_have_left_no_memory_is_queued_until_they_end`.

**Cost.** A queued job asks again after up to 10 s, where it was 3.
