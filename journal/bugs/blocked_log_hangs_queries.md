# A gateway whose log nobody read hung every query, while `health` passed

**Found by** an independent tester of the cluster. Its script was `blocked_log_hangs_queries`.

**How it showed.** The program that collected one gateway's log was paused. After about 250 queries the pipe was full, and every further query to that gateway timed out. It still answered pings, so clients kept sending it their share.

**Cause.** Whichever thread had something to log wrote it to standard error itself, and waited there without limit.

**Fix.** One thread writes the log (`crates/cli/src/commands/servers/log.rs`). The others wait a tenth of a second at most for their line, so that it is usually out before a crash.
Once a line is overdue, nobody waits until it has been written. A megabyte of lines is kept meanwhile, and the log later says how many more were dropped.

**Test.** `test_a_gateway_goes_on_answering_and_its_log_catches_up`, in `tests/cluster/test_unread_log.py`. The script now has all of its 3,000 queries answered.

**Cost.** Each server has one more thread, and each line is handed to it and back. Lines can be lost while the log is held up. etcd writes its own log, and that is unchanged.

**Independent check.** With its debug log going to a pipe that nobody read, `skyweave serve` answered 1,500 queries, took a batch, and ended on SIGTERM. It also went on answering once the pipe was closed.
