# A large result reads the same twice, or fails

**The problem.** A result [kept only 64 MiB](0600-a-result-reads-the-same-twice.md) of its first reading. A larger one was run again, and gave other rows without a word.
So did the slower of two readings that ran at once, at any size, and the save of a result with over 1,000 columns.

| option | verdict |
|---|---|
| Refuse every second reading of a large result | It refuses a `LIMIT` with a full order, which never differs |
| Compare a digest | It is never silent, but refuses most second readings of a large `GROUP BY` with an `avg` |
| Keep all the rows in `TMPDIR` | Streaming a terabyte once would fill the disk, for a second reading that never comes |
| Let readings share one stream | A reader that stops would hold its place on the gateway for the others |
| **Keep up to 1 GiB, and compare a digest beyond that** | Chosen |

The first whole reading goes through the same code that keeps a stream's copy, and leaves a digest. Any reading that had to be computed is compared with that at its end.
A stream is whole only if it ends without an error, and a file appears only then, so this needs no new rule. A full `TMPDIR` drops the copy and does not fail the reading.
The command reads each answer once, so it keeps nothing.

The digest is blind to order, so rows that tie may come in another order beyond 1 GiB.

**Tests.** `test_a_result_that_is_too_large_for_memory_keeps_to_one_answer_too` and `test_a_reading_that_is_overtaken_by_another_agrees_with_it_or_fails`, in
[`test_results_again.py`](../tests/test_results_again.py). A test in `client/src/answer/held.rs` passes the limit.

**Cost.** The rows of a statement that may vary are hashed as they come, and from 64 MiB to 1 GiB they are also written to a temporary file. A result that was too large to keep cannot be saved once it has been read.

**What remains.** A save, a count or a `head` that comes before any reading runs the statement by itself, so a later reading may differ from it. To read first would run a large aggregate twice, or bring
all its rows to the client and back. A Flight SQL ticket that is read twice is two runs.
