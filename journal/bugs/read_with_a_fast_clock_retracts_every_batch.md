# One search with a fast clock retracted every batch

**Found by** an independent tester.

**How it showed.** A process whose clock was a year ahead counted the rows of an embedded store. All its batches, which were kept for 30 days, were retracted.

**Cause.** The store believed one reading of the clock.

**Fix.** The store [checks its clock](../1121-an-embedded-store-checks-its-clock.md) against the machine's uptime and the file system, and a jump ages no batch until it has lasted.

**Test.** `test_one_process_is_outvoted` in `tests/embedded/test_wrong_clocks.py`, and the tests in `crates/embedded/src/clock.rs`.

**Cost.** After a restart of the machine, a retention may be up to a day late.
