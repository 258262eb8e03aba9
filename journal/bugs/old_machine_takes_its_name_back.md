# A node's old machine, wiped and left on, took its name back when the new one restarted

**Found by** an independent tester of operations. Its script was `old_machine_takes_its_name_back`.

**How it showed.** Three nodes were replaced, as the documents say. Their old machines were wiped, and their units started the nodes again. When the three new processes were restarted, the gateways gave the names back to the empty disks,
and never greeted the new addresses again. 42 of 384 segments stayed unreachable, while `health` named no node. No row was lost.

**Cause.** Gateways greet the founders' addresses for ever. A namesake there was let in whenever the known node was silent, whatever disk it had.

**Fix.** A node that comes to another address by itself must bring its own disk. With any other disk it needs a person's `join`, as the documents already said (`is_stray`, in `cluster/src/roster/mod.rs`).

**Test.** `a_wiped_machine_takes_its_name_back_only_by_a_join`, in `cluster/src/roster/tests.rs`.

**Cost.** A node that has both a new disk and a new address is no longer taken in without a `join`, even if the gateways' list of nodes has that address.

**Independent check.** On `7777dbd` the script that first showed the bug was run once, unchanged. The cluster ended healthy, with all 40,000 rows. No variation was tried.
