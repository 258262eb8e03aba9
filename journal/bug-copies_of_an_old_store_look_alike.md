# Two copies of a store that had parted under commit 5aa71dc were not told apart

**How it showed.** It was found by reading, and has no script. A store and its copy each went on under that commit, the copy for longer. This build then opened the store, and added nothing.
With the copy's ledger in its place, the store opened without a word, and lacked its own last batch.

**Cause.** Copies are told apart by [who wrote the last entry](bug-ledger_of_a_copy_deletes_later_batches.md). That commit recorded no writers, so all its entries counted as having the same one.

**Fix.** For such an entry, a hash of its bytes stands in for the writer.

**Test.** `test_copies_that_parted_under_an_earlier_build_are_told_apart`, in `tests/embedded/test_wrong_ledger.py`. It was seen to fail without the fix.

**Cost.** Until this build adds an entry to such a store, each call reads its last entry.

**What remains.** Until then, a copy still passes if it has the very same entry at that position, such as the same retraction, or has folded that entry away.
The earlier build recorded nothing else by which to tell them.
