# `health` passed though a corrupt file system refused every new file

**Found by** an independent tester of the core.

**How it showed.** A node and a gateway got "Structure needs cleaning" for each file that they tried to make. Uploads failed, and `faulty_disks` was empty.

**Cause.** The watchdog had a list of three errors that speak against a disk, and the readers had another list of two.

**Fix.** Both now use one rule, which lists the errors that do *not* count: a lack of room, a name that is missing or taken, and the limits of the process. Any other error of the system counts.

**Test.** `a_refused_write_is_a_fault_for_a_while_unless_the_disk_is_only_full`, in `crates/store/src/watchdog.rs`.

**Cost.** A file that a node is not permitted to read now also makes it read back what it writes, until it is started again.
