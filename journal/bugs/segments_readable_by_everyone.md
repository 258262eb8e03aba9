# Every user of a node's machine could read its segments

**Found by** the independent search of commit 5aa71dc.

**How it showed.** It was found by reading.

**The cause.** Files and folders had the usual permissions.

**The fix.** A node or a gateway closes its folder to other users when it starts, which covers old files too, and makes
new files private. An embedded store is its owner's, and follows their umask.

**The test.** `test_a_servers_files_are_closed_to_the_machines_other_users` in `tests/sharing/test_gate.py`.

**The cost.** A tool that reads a server's folder must run as the same user.

**Independent check.** The fix was read, and its test passes, and fails on 5aa71dc. Nothing was found.
