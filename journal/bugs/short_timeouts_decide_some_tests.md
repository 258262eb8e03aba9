# A short timeout could decide the outcome of some tests

**Found by** repeated runs of the tests.

These were faults of tests, and there is no script for them.

**How it showed.** The tests were run again and again on a machine that was far too busy. Three times, a test in `tests/test_streams.py` got `OutcomeUnknown` where it wanted `Unavailable`. Once, so did `tests/cluster/test_old_ledger.py`.

**Cause.** An ingest that has a key and fails has half a second to find that the key is unused. If it cannot, it is rightly in doubt. And a drop with a timeout of three seconds begins its last attempt 0.3 s before the end, so a slow attempt is cut off, which is a doubt too.

**Fix.**

- The two tests of streams still require `Unavailable`, unless that half second has really passed. A new one sends no key, and requires it whatever the time.
- The drop has no timeout, so no attempt is cut off. Nor have three calls in `tests/embedded/test_wrong_ledger.py`, which had two seconds. All must give the same errors as before.
- The test of idle batches in `tests/sharing/test_gate.py` assumed that the last of 320 calls is among those refused, though a gateway may take them in any order. It now requires all 192 refusals. It had not been seen to fail.

**What remains.**

- `test_wide_rows_are_written_as_xml_a_few_at_a_time` lets a gateway grow by 1,024 MiB. After the other tests of its file, as CI runs it, the growth was 635 to 750 MiB. Run alone, with no freed memory to use again, it was 1,001 to 1,075 MiB, and that test then often fails. So it does on `5aa71dc`. That has [since been mended](wide_rows_are_encoded_all_at_once.md).
- A node that starts again syncs its whole file system, and cannot be killed meanwhile. While other programs saturated the disk, that twice took over a minute, and the test failed.

**Independent check.** The changes were read, and not run. They were found as strict, but for the half second above, which the test without a key makes up for.
