# `join` and `health` vouched for the old machine for five seconds

**Found by** an independent tester of the operator's tools, as a hole in [an earlier fix](join_by_host_name_greets_the_old_machine.md).

**How it showed.** A script pointed a node's host name at an empty machine, ran `join` and `health --check`, and went on to the next. Both spoke of the old machine, so it got through all five at once. With the old machines off, no segment could be reached.

**Cause.** Names were looked up again only on a timer.

**Fix.** `join` and `health` first look up each node's name. If one has moved, nothing more is written to the old machine's connections.
We did not do that in every greeting, because a slow name server would then make sound nodes look silent. For the same reason these look-ups are given only a second.

**Test.** `nothing_goes_to_the_old_machine_once_its_name_has_been_looked_up_again` in `crates/wire/src/socket.rs` holds the link to this. That `join` and `health` use it is shown only by the tester's script, which was run by hand.

**Cost.** One look-up for each node in each call of `health`, and two atomic reads for each write to a socket.
