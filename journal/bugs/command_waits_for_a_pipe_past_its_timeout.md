# A command that waited for a pipe ignored its timeout

**Found by** an independent check of another fix.

**How it showed.** `skyweave search stars --timeout 1` never ended if nobody read its output, and nor did `skyweave sql - --timeout 1` if its input was never closed.
The first also kept its store open all that time. Ctrl-C did end both. It has no script.

**Cause.** The timeout was looked at between batches, and the command was inside a write or a read.

**Fix.** The rows are written to a pipe, and the statement is read, on another thread, as files are opened. The command exits with 6 when its time is up.

**Test.** `test_a_command_heeds_its_timeout_while_it_waits_for_a_pipe`, in `tests/cluster/test_stopping_calls.py`. Both its cases were seen to fail without the fix.

**Cost.** One more thread. Output that is cut short by the timeout may end in the middle of a line.

**Not covered.** A terminal that has been paused, and a pipe for standard error that nobody reads, still held a command. That [has since been mended](blocked_output_outlasts_the_timeout.md).

**Independent check.** With a timeout of one second, a search whose output nobody read, and a statement from a named pipe that nobody opened, both ended with 6 after a second.
Without a timeout, a reader that began two seconds late got all 200,000 rows, one that closed the pipe caused no error, and a full disk was reported. Both cases that are not covered were seen to hang.
