# A command outlasts its timeout if its terminal is paused, or its standard error is a full pipe

**This bug is open.** Its script is `tests/known_issues/blocked_output_outlasts_the_timeout.py`.

**How it shows.** `skyweave search stars --timeout 2` was still running after ten seconds when its terminal had been paused, as by Ctrl-S.
So it was when both its outputs went into one pipe that nobody read, as with `2>&1 |`. No answer is wrong, and nothing is lost.

**Cause.** The rows for a terminal, and every line for standard error, are written by the thread that looks at the timeout. With the pipe the time is seen to be up, but the message that says so cannot be written.

**What was tried.** [Rows for a pipe are now written by another thread](bug-command_waits_for_a_pipe_past_its_timeout.md). For these two cases no fix was tried, for lack of time.
The terminal's pages and the bar could go the same way, and the last message could be given a second before the command ends without it.

**What to do meanwhile.** Send standard error to a file, or run the command under the system's `timeout`.
