# A statement was told that it was too large when other queries held the memory

**Found by** CI.

**How it showed.** `test_no_process_passes_4_gib_and_no_visit_fails` failed once in CI. A count over an upload of 130 MB, which is answered when it is alone,
got HTTP 400 and "the statement needs more memory than it may have". No client tries that again.

**Cause.** There were two. A statement's share of the working memory shrinks as others take theirs, but every refusal of memory was reported as the
statement's own fault. And an upload stayed in memory until it had the whole of that share, though it can wait on disk and a sort or a count cannot. So even
on an idle gateway, a statement over an upload of more than 341 MiB had nothing left to compute with.

**Fix.** A statement's pool notes whether it has refused memory that it would have given on an idle gateway. If it has, a lack of memory is
reported as `overloaded` (`gateway/sharing/pool.rs`). The refusal cannot carry that itself, because a sort puts an error of its own in its place.
Uploads now have an account within their query's, so by the usual rule they leave a quarter of the query's share.

**Tests.** `tests/sharing/test_working_memory.py`. Without the fix, its test of a crowd and its test of a large upload both ended in that `InvalidInput`.

The test that showed the bug also demands that its crowd take the gateway past 2,048 MiB. Chance decides which of its readers are ended, and it has
reached as little as 2,388. It now adds slow readers until that is so, where it used only to wait. Its limits are the same.

**Cost.** A statement that is too large in any case is told `overloaded` for as long as others hold over a sixth of the working memory, and learns the truth only when they do not.
An upload goes to disk from 256 MiB, and not from 341.

**Independent check.** At first, 8 MiB in other hands were enough for a sort of 1.3 GB to be told `overloaded` every time, because its share ended just short of the limit that it would have had alone.
A statement may now have its whole third while the others hold no more than a sixth, and the test of a statement that cannot fit runs beside another.
After that mending, the sort was refused for good beside 8 and 150 MiB, and was told `overloaded` beside 200, as the cost says. Nine sorts that each fit alone, sent at once by three users, were all answered within 38 s.
The change to the test that showed the bug was read. It keeps every limit and assertion, and only adds readers, though it no longer shows that the first crowd was enough by itself.

**Independent check.** A second one only read the code. The changed test keeps its bounds of 2,048 and 4,096 MiB, its crowd and all its assertions, and the readers that it adds are under the same watch.
Only their own `Unavailable` is passed over. So it is as strict about Skyweave, and a visit must still pass after the gateway has been filled.
In the mending, looking and taking are one step under the stock's lock.
One large request can be given all that it could have had alone, which may be more than a third. With the others' sixth, the working memory can then be overdrawn by up to 171 MiB. That was not tried.
