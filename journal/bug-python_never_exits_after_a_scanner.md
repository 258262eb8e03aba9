# Python never exits after a pyarrow scanner has read only part of a result

**This bug is open.** No fix has been tried yet. It breaks P57 of [the promises](../docs/promises.md).

**How it shows.** The script `python_never_exits_after_a_scanner` showed it. A program gave a `Result` to
`pyarrow.dataset.Scanner.from_batches`, and read only its first three rows. It ran its last line, and then never exited.

**The likely cause.** pyarrow's thread that reads ahead counts as a daemon thread. At exit,
`python/skyweave/_exiting.py` parks such threads for ever, and pyarrow then waits for this one to end.

**Until it is fixed.** Take the first rows from `Result.batches()`, or with `LIMIT` in SQL.

**Its test** is [`python_never_exits_after_a_scanner.py`](../tests/known_issues/python_never_exits_after_a_scanner.py), which is expected to fail.
