# A replaced machine of the ledger can still vote, if its own `/etc/hosts` gives it the member's name

**Found by** an independent tester of the fixes.

**This is open, and it can lose acknowledged batches.** It is what remains of [a wider bug](bug-replaced_member_boots_again.md). Commit 5aa71dc has it too.

**How it shows.** In `replaced_member_knows_its_own_name`, members are named by their host names, and each machine lists its own name at 127.0.1.1, as Debian and Ubuntu install it. One dies, and a new machine takes over its name. The old one boots again with its old settings. Two cuts of the network then make two quorums with no machine in common, and a batch that one acknowledged is missing from the other. In every run, later calls were refused because the ledger had gone back.

**Cause.** A member checks that its own address leads to itself. But it looks that address up on its own machine.

**What was tried.** That check mends every case in which the machine learns of the change. Making it fail for a name that leads to loopback would stop sound clusters that are set up in this usual way.

**What is left to try.** The member that is called would have to call back, at the address that it has for the caller, and ask for a word that only the caller knows. That changes how members greet one another, and was not tried.

**What to do meanwhile.** Wipe a replaced machine, or keep it off. Or name members by addresses, or by names that are in no machine's `/etc/hosts`.
