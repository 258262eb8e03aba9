# `skyweave ingest --key` said that a batch was not stored, without having looked for its key

**Found by** a developer or a checker (the record does not say which).

**How it showed.** A batch was stored under a key. The same command was run again while no gateway could be reached, as a script would do to settle exit code 7.
It exited with 6, `Unavailable`. For a key of one's own, [that promises](../../docs/concepts/guarantees.md#what-the-errors-mean) that the ledger does not have the key.
A script that believed it, and sent the rows later under a new key, would have stored them twice.

**Cause.** The client keeps that promise once it begins to send. But the command first opens the file and the store, and lists the catalogs, and it passed those errors on as they were.
Python's `ingest` already had the rule.

**Fix.** With `--key`, an `Unavailable` from any of those steps becomes `OutcomeUnknown`, which is exit code 7.

**Test.** `a_key_that_could_not_be_looked_up_is_left_in_doubt`, in `crates/cli/tests/commands/failures.rs`.

**Cost.** A first attempt that fails so early is now in doubt too, though it sent nothing.

**Independent check.** It was only read. Each of the three steps before the sending passes its error through the new rule.

**A second independent check.** With the fix taken out, the test fails with exit code 6. Then an ingest with a key was run on an embedded store 880 times, while one of its calls to the system
failed, or all from that one on, or the process was killed there. After exit code 6 the rows were never stored, after 0 they always were, and the same command again always left them there once.
