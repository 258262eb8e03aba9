# A replaced machine of the ledger could still vote, if its own `/etc/hosts` gave it the member's name

**Found by** an independent tester of the fixes. It is what remained of [a wider bug](replaced_member_boots_again.md). Commit 5aa71dc has it too.

**How it showed.** In the script `replaced_member_knows_its_own_name`, members were named by their host names, and each machine listed its own name at 127.0.1.1, as Debian and Ubuntu install it. One died, and a new machine took over its name. The old one booted again with its old settings. Two cuts of the network then made two quorums with no machine in common, and a batch that one had acknowledged was missing from the other.

**Cause.** A member checked that its own address led to itself. But it looked that address up on its own machine, and the others believed whoever had a certificate.

**Fix.** The others now decide (`launcher/src/ledger_member/introduction.rs`).

- Every call between members begins with the caller's name, and a password that is new at each start. The member that is called calls back at the address that it has for that name, and refuses the caller unless the password is known there.
- Once a member has found a new process at an address, it closes all its connections to the one before. So an old machine that never stopped is cut off too.
- A member that returns takes no copy of the ledger until a quorum of the others have found it at its address. One with an empty folder also waits while any member that answers it has not. Otherwise members that disagree about the address could each vote with a different machine.
- A caller of an earlier build gives no name. It is let in only while one of the members, called at its address, runs such a build too. So an upgrade can go one member at a time, and an old machine that missed it is refused afterwards.

The check of a member's own address stays. It covers a case that the others cannot see: the old machine has learnt of the change, and the member that it calls has not.

**Tests.** The three in `launcher/tests/ledger_members/replaced_machine.rs` take the place of the script, which needed root and most of a minute.
The script itself passes now. So did three variants of it: with an old machine that never stopped, and after upgrades of one member at a time from 5aa71dc and from the build before this fix, which the old machine had missed.

**Cost.** Each new connection between members takes one more request and one call back. Messages on an open connection cost what they did. Two members can no longer work together if only one of them can open connections to the other.
A member with an empty folder starts up to 2 s later if another is silent. Nothing that is stored changes.

**What it cannot see.** The members go by the addresses that they are given. If one of them was out of reach while the new machine joined, and still has the old address, it can vote with an old machine that has never been restarted.
So the documents say to give the new address to every member. A member of an earlier build checks nothing, and neither does one whose own address is on loopback, for callers that give no name.

**Independent check.** A tester ran five members in network namespaces, with host names as Debian sets them up. An old machine that booted again could not vote: not on this build, not on 5aa71dc, and not during a cold start. Nor could one that had never stopped, once the new machine had reached every member. But on 91df4ac the tester lost a batch, in two runs of two, when the old machine had never stopped and the new one could not reach the leader. Every member had the new address. The leader never used it, for its connections to the old machine stayed open, and a later cut made two quorums. Without the first cut the script passed. That [has been mended](leader_keeps_the_old_machine.md). A sound cluster came back after each of 88 rounds of kills, pauses, wipes, replacements, cuts and cold starts, and none of 1,531 batches was lost. Four upgrades from 5aa71dc and two from the build before, one member at a time, went through. So did first and cold starts with round trips of 220 ms. As the cost above says, a member that restarts stays out while it and the leader can open connections only one way, and an empty one waits while any member cannot call it. The build before joined in those cases.
