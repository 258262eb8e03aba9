# A paused reader on a slow line keeps its place for too long

**Found by** an independent tester of the cluster's core. It is **open**.

**How it shows.** At 200 kbit/s, a reader that was paused kept its query for 40 s, where the manual says 25. This is a regression of [the fix for slow links](steady_slow_link_is_cut_off.md).

**Cause.** The paused client's kernel goes on taking bytes until its buffer is full, and that counts as a sign of life.

**Why it is not fixed.** The gateway cannot tell those bytes from ones that a slow reader takes, and to cut that reader off was the worse bug.

**Test.** `tests/known_issues/paused_reader_on_a_slow_line_keeps_its_place.py`.
