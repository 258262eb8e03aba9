# A command outlasts its timeout if its terminal is paused, or its standard error is a full pipe

**Found by** an independent check of another fix.

**How it shows.** `skyweave search stars --timeout 2` was still running after ten seconds when its terminal had been paused, as by Ctrl-S.
So it was when both its outputs went into one pipe that nobody read, as with `2>&1 |`. No answer is wrong, and nothing is lost.

**Cause.** The rows for a terminal, and every line for standard error, are written by the thread that looks at the timeout. With the pipe the time is seen to be up, but the message that says so cannot be written.

**Fix.** If a command has a timeout, each line, page and drawing of the bar is written on another thread (`crates/cli/src/terminal.rs`). Once the time is up, a write to standard output
is given one more second and one to standard error three. After that the stream is given up, and the command ends with its usual code. `bench` is left out, because its timeout is for each call.

A result that cannot be printed must not pass for a change that was not made. But `skyweave drop stars > /dev/full` dropped the catalog and ended with 6, which says that nothing was applied.
Now `retract`, `drop`, `expire`, `backup`, `restore`, `join`, `drain` and `cancel` end with 7 in that case, as `ingest` did already.

**Tests.** `test_a_command_heeds_its_timeout_while_both_its_outputs_are_blocked` and `test_a_change_whose_result_cannot_be_printed_does_not_claim_that_nothing_was_done`,
in `tests/cluster/test_stopping_calls.py`. All three cases were seen to fail without the fix.

**Cost.** A short-lived thread for each write, if there is a timeout. A blocked command ends about four seconds after its timeout, and its last message may be lost.

**Independent check.** `ingest`, `drop`, `backup --json` and `sql` were run on an embedded store with a full pipe and a timeout of one second. All ended within about four seconds.
Each change that was made ended with 7. With both outputs blocked, an `ingest` ended with 6, and had indeed stored nothing. A paused terminal was not tried.
