# An embedded store acknowledged a commit that a loss of power could still undo

**Found by** the independent search of commit 5aa71dc.

**How it showed.** `embedded_receipt_for_an_unsynced_commit.py` killed a sender between cutting SQLite's journal and syncing it. The repeat got a receipt, and the batch then went with the power.

**The cause.** Other processes see a commit as soon as the journal is cut, and nobody else synced it.

**The fix.** A pin that finds entries which this process has not itself made durable syncs the journal first. That covers repeats, look-ups, queries and sweeps alike.

**The test.** `test_nobody_is_told_of_anothers_commit_until_it_has_been_synced`, in `tests/embedded/test_wrong_ledger.py`.

**The cost.** One sync of an empty file on opening, and whenever another process has committed.

**Independent check.** The script passes, and the tests fail on commit 5aa71dc. No other attack was run.
