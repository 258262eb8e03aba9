# Two Rust tests could hang or fail by chance

**Found by** repeated runs of the tests.

Both were faults of the tests, found by running them again and again. There is no script for them.

**A hang.** In one run of eighty, `a_commit_that_lands_after_its_store_was_closed_and_opened_again_keeps_its_rows` never ended, and eleven other tests of its process stood still for a minute.
That test holds a commit up with a connection of its own until it has opened the store again. Another test of the same process forks. A fork waits for a commit that has begun, and nobody may open a ledger's file
while a fork waits. So all three waited until SQLite gave the commit up after 60 seconds, and the test then waited for its receipt for ever. This order of events was worked out from the code, and fits that minute.
A real holder of the file is another process, or a commit that needs nothing more, so the product cannot wait on itself in this way.

The test that forks and the two that hold a commit up now take turns (`FORKING`, in `crates/cluster/src/workers.rs`). What they assert is unchanged.
Later, side by side on one machine, the tests of that process stood still for over 12 seconds in 24 runs of 79 without this, and in none of 260 with it.

**A failure.** `told_that_three_disks_are_lost_the_ledger_goes_on_from_the_newer_of_the_other_two` failed twice in 27 runs. It creates every file that a member has ever asked a person for,
and an old request named a folder that had just been wiped. It now passes over a folder that is not there, and tries again as it always did. All five members must still get their vote. It then passed ten times in ten.

**Independent check.** Both changes were read, and not run. They alter no assertion and no limit, and the tests are as strict as before.
Only a missing folder is passed over, and a file that is never made still leaves a member without its vote, which fails the test.
