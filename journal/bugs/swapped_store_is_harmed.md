# A process whose embedded store was swapped for another could delete or spoil that other

**Found by** an independent tester of the fixes. Its scripts were `opening_sweeps_the_replacement` and `open_store_spoils_its_replacement`.

**How it showed.** Someone moved a store away and put a copy in its place, with `mv sky old; mv copy sky`. If a process was just opening the store, it deleted the copy's segments as garbage, and so lost acknowledged rows.
That happened in 35 of 1,000 swaps that were aimed at that moment. If a process was committing, it left its own position in the copy, which was then refused as an old one. That happened in 24 of 150 swaps.

**Cause.** The ledger was an open file, and went with the old store. The segments were reached by their path, which now led to the new one.

**Fix.** An embedded store holds on to its folder of segments, and reaches every file there through that (`Anchor`, in `crates/store`). Each use of the ledger also checks that the folder is still in its place,
so that no batch is acknowledged into a folder that has been moved aside.

**Tests.** `a_shared_store_does_nothing_to_the_one_that_has_taken_its_place`, in `crates/store/tests/store/sweeps.rs`, and `test_no_batch_is_acknowledged_into_segments_that_have_been_moved_aside`.
The scripts now harm none of their 1,000 and 150 copies.

**Cost.** One more open file for each store, and two more system calls for each use of the ledger. A store whose folder of segments is replaced while it is open must be opened again.

**What it rests on.** The folder is reached through Linux's `/proc`. Without that there is only the check, which leaves the race as it was. SQLite still finds its journal by path, just after checking that its own file has not moved.

**Independent check.** A tester exchanged a store with its copy 474 times while it was being opened or written. Both could be read each time, and no acknowledged batch was lost. Stores also worked through links, after a change of directory or of user, and in eight forked children that opened them again. Five kinds of read-only file or folder behaved as with `5aa71dc`, and 300 openings leaked no open file.
