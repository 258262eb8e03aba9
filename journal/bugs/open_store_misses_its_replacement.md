# A process that had a store open did not notice that it had been replaced, and acknowledged a batch that the store lacked

**Found by** an independent tester of operations. Its script was `open_store_misses_its_replacement`.

**How it showed.** A notebook had an embedded store open. The store was deleted, and an older copy was put under the same path. The notebook went on listing the old rows.
When it sent a batch again, it was given the old receipt, though any other process found only 2 rows of 4.

**Cause.** SQLite goes on reading a file that has been deleted. It notices that only when it writes, and a batch that is sent again writes nothing.

**Fix.** Before each use of the ledger, the store checks that its path still names the file that it opened (`with_own_file`, in `crates/ledger/src/embedded.rs`).
If it does not, the call fails, and says to open the store again.

**Test.** `test_a_store_that_is_deleted_while_it_is_open_vouches_for_nothing`, in `tests/embedded/test_wrong_ledger.py`. Both of its cases were seen to fail without the fix. The script passes.

**Cost.** One more system call for each use of the ledger. A store whose folder is renamed while it is open must now be opened again even to be read.

**Independent check.** An idle process was refused after its store had been deleted, moved, copied over or unpacked over, and after a link to it had been turned to another. A move away and back, and a change of the working directory, did no harm. A busy process acknowledged no batch that it began after the swap, in 40 tries. But it still reaches the segments by their path, and so can harm the store that has taken the place of its own. A commit that was under way left its position there, so that this store was refused as an old copy, in 24 and 62 of 150 tries. And a process that was just opening its store deleted the other's segments as garbage, in 35 of 1,000 swaps that were aimed at that moment. [Both have been mended](swapped_store_is_harmed.md).
