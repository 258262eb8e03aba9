# A member that had been given a replaced machine's new address still voted with the old one

**Found by** an independent tester, who tried to break [the fix before it](replaced_member_knows_its_own_name.md). Its script was `leader_keeps_the_old_machine`.

**How it showed.** A member's host name was given to a new machine while the old one still ran, and every machine was told. The new machine and the leader could not reach each other.
A later cut made two quorums, one with each machine, and a batch that had been acknowledged was lost.

**Cause.** A name was looked up only when a connection opened, and etcd opens no new one while the old ones work. The new machine took the silent leader for one that was not running.

**Fix.** Each member looks up the others' host names twice a second, and closes its connections to a member whose name has stopped leading to one of its addresses (`Peer::follow`, in `launcher/src/ledger_member/introduction.rs`).
A look-up that fails closes nothing. A new machine that finds a member silent waits two seconds before it takes its copy of the ledger, so that this member has noticed.

**Since then** [members number their starts](../0080-one-process-for-each-member.md), which covers this case whatever the name servers say. The look-ups, the wait and their test have been removed.

**Test.** `a_connection_ends_when_its_host_name_moves_and_not_when_a_look_up_fails`, in the same file.

**Cost.** Each member makes eight look-ups a second, if the members are named by host names. A name that gives another address each time keeps closing its member's connections.

**What it rests on.** Every member's resolver must give the new address before the new machine is started. One that answers from an old cache, or not at all, while the new machine cannot reach that member either, leaves the old connection open.
Stopping the old machine first makes that harmless. That was [mended later](member_keeps_an_old_address.md).

**Independent check.** On `7777dbd` the script that first showed the bug now passes. Two variations gave no second leader and lost none of 244 confirmed writes: the leader and the old machine cut off together during the replacement, and new connections dropped between the new machine and the leader. With the members' names taken out of their hosts files for 10 s, writes went on. With the names flapping to wrong addresses for 20 s, the longest pause was 2.1 s, and none of 129 writes was lost. Each was run once, and no real name server was used.
