# A server that is behind cannot mend its ledger

**This is open.** **Found by** an independent tester of the operator's tools. The release loses such a store too.

**How it shows.** Three short-lived processes wrote to a store that two others served, and one page of its ledger was zeroed. The store was lost in 1 of the tester's 12 runs, and in 4 of our 16. It then had to be restored from a back-up.

**Cause.** Only a process that has read every entry can mend the file. An idle server reads others' entries at its checks, 10 s apart or more, so it lacks the newest.
The writers have them, but a writer looks for damage no more often, and not at all when it closes the store. Once they have ended, those entries are nowhere.
If the lost page is of the table of writers, the entries are still there, but nothing shows that they are this store's.

**What a fix needs.** A writer could check the ledger as it closes, and a server could read new entries every second. We built neither, for each only narrows the window: a page can as well be lost just after the writer has ended.
To close it, every entry needs a second copy on the disk, which would cost each commit another sync.

**Test.** [`server_that_is_behind_cannot_mend_its_ledger.py`](../../tests/known_issues/server_that_is_behind_cannot_mend_its_ledger.py), which is expected to fail.
