# A paused reader on a slow line keeps its place for too long

**Found by** an independent tester of the cluster's core.

**How it shows.** At 200 kbit/s, a reader that was paused kept its query for 40 s, where the manual says 25. This is a regression of [the fix for slow links](steady_slow_link_is_cut_off.md).

**Cause.** The paused client's kernel goes on taking bytes until its buffer is full, and that counts as a sign of life.

**Fix.** Bytes that are taken no longer count if the client's TCP window closes by half as much or more, for they are then piling up unread. [The journal](../1041-a-closing-window.md) has the measurements.
The same scene then ended the query 23 s after the pause.

**Test.** Two in [`silence.rs`](../../crates/wire/src/silence.rs): one replays the windows that were measured, and one reads the window of a real socket.

**Cost.** One more system call at each look, for a connection that has a backlog.
