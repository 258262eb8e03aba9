# A member of the ledger on a read-only disk could stop a cold start, and kept the others busy

**Found by** a developer or a checker (the record does not say which), by reading.

**How it showed.** It has no script, and was found by reading. A member whose disk had turned read-only could still read it, and so offered it for a cold start. If it was one of the three newest,
its etcd died as it started, and the others waited for it. Beside a running quorum, it asked for a copy that it could not store, again and again. Each try has all the others write, and read their whole databases.

**The cause.** A member never asked whether it could write.

**The fix.** It now tries to make a file first. If it cannot, it asks for no copy, and tells the others that it is read-only and where its log ends. They start without it if one of their own disks is as new.
If not, it may have the last copy of a write, so they wait, and say for what. It looks at its disk again every three seconds.

**The tests.** `a_read_only_disk_neither_blocks_a_cold_start_nor_asks_for_copies` and `a_cold_start_waits_for_a_read_only_disk_that_has_the_last_copy_of_a_write`, in
`crates/launcher/tests/ledger_members/damage.rs`. On real ext4 file systems, those of the leader and one more member were made read-only under load. Both etcds died, no call failed, and the longest took 0.7 s.
`health` named both, and the other three then came back from a cold start.

**The cost.** Nothing.

**Independent check.** The rule was only read, and its two tests passed four times of four on an overloaded machine. No order of starts was found in which a quorum forms without a disk as new as the read-only one.

**Independent check.** A later one ran ten cold starts, in random order and with one member killed on the way. The last batch was on three members, of which one could not make its probe file, and one or two had old or empty disks.
With one such disk the others started by themselves, and with two they waited until the first could write. No row was lost. Both tests failed with the probe taken out.
