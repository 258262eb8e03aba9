# A sender stayed with a cluster that had been replaced

**Found by** an independent tester of the operator's tools.

**How it showed.** A restored cluster took over the gateways' host name while the old one was still on. A connected sender went on storing in the old cluster, with receipts. Its next query opened another connection, to the new one, and counted 30 of 120 rows.

**Cause.** When [links to nodes learnt to follow a name](join_by_host_name_greets_the_old_machine.md), we left out those to gateways, thinking that any gateway would do. One of another cluster does not.

**Fix.** Every link follows its name. A client then makes a new link for its later calls, and those under way finish on the old one.
We did not cut the old connections, as we do for nodes. A name server that gives one gateway after another would then have ended every call that takes over five seconds.

**Test.** `new_calls_leave_a_machine_that_has_lost_its_name_and_those_under_way_go_on` in `crates/wire/src/gateway/client.rs`. The tester's script needs a file of hosts of its own, and was run by hand, as was a reading of three million rows across a move.

**Cost.** A client makes one look-up every five seconds for each gateway that it calls by a host name. For those five seconds it can still reach the old cluster, so the manual says to stop that one first.
