# A gateway and a node that share a machine of 4 GiB can together outgrow it

**This is still open.**

**How it showed.** `tests/known_issues/servers_on_one_machine_outgrow_it.py`: three users send the largest things
allowed to every entrance.

**Cause.** Each process has [a budget](bug-slow_readers_kill_gateway.md) of 4 GiB, and knows nothing of its neighbours.

**What could fix it.** The budget could also heed the memory that the machine has left. That was not built: a server
beside any other large program would then refuse all queries, and no test here can give a process a small machine. Until
then, give such a machine 8 GiB.
