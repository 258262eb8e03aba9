# A replaced machine of the ledger booted again, and voted

**Found by** an independent tester of operations.

**How it showed.** The script was `replaced_member_boots_again`. A member of the ledger died, and a new machine took over its host name. Later the old machine booted with its old settings.
It took a copy of the ledger, and voted as the same member. So there were two quorums with no machine in common, and cuts of the network alone then lost an acknowledged batch.

**Cause.** A member never checked that the address which the others have for it was still its own. Nobody called the old machine, but etcd works over the calls that it makes itself.

**Fix.** All of etcd's calls to other members go through its front. Before it puts one through, the front now calls the member's own address, and asks for a password that only this process knows (`check_own_address`, in `launcher/src/ledger_member/introduction.rs`).
If that fails, the call is not made, and the log says why. The check is made for each new connection, so it also applies to a machine that was only cut off, and never restarted.

**Test.** `a_member_whose_address_leads_to_another_machine_calls_nobody`, in `launcher/tests/ledger_members/front.rs`.

**Cost.** One local connection for each connection between members. A member must now be able to reach itself at its `--member` address, which some routers that translate addresses do not allow.
A name that leads to loopback, where nothing listens, passes the check, for many systems list their own name so.

**What it cannot see.** The old machine goes by its own idea of the name. If its `/etc/hosts` still gives that name to itself, it passes the check.

**Independent check.** That last case is the usual one on Debian and Ubuntu, and a tester lost a batch by it. [It has since been mended too](replaced_member_knows_its_own_name.md).
