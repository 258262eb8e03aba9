# `cluster up` on a copy of a folder handed out the original

**Found by** an independent tester of the ledger.

**How it showed.** The command reported success although all its processes had died. Its url and token led to the original, where a drop that was meant for the copy destroyed a catalog.

**The cause.** A copy has the same ports and secrets, and the command believed whatever answered there. `status`, `start` and `add` did the same.
A copy of a running cluster also has its process ids, so `cluster down` on that copy would have ended the original.

**The fix.** A process belongs to a folder only if that is its working directory. `up` refuses if anything listens where it is about to start a process, and two copies cannot be in that step at once.
The other commands refuse a cluster that is down while members with its secrets answer at its addresses.

We did not give the copy new ports. Its ledger has the nodes' old addresses, where its gateways would find the original's nodes, with the same secrets.

**The test.** `no_command_on_a_copy_of_a_clusters_folder_reaches_the_original`, in `crates/cli/tests/cluster/lifecycle.rs`.

**The cost.** None. Two copies could never run at once.

**Independent check.** A tester found that [a copy could still start members](copy_starts_members_for_the_original.md) for an original whose own were dead.
