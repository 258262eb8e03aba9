# A server that is behind cannot mend its ledger

**Found by** an independent tester of the operator's tools. The release loses such a store too.

**How it shows.** Three short-lived processes wrote to a store that two others served, and one page of its ledger was zeroed. The store was lost in 1 of the tester's 12 runs, and in 4 of our 16. It then had to be restored from a back-up.

**Cause.** Only a process that has read every entry can mend the file. An idle server reads others' entries at its checks, 10 s apart or more, so it lacks the newest.
The writers have them, but a writer looks for damage no more often, and not at all when it closes the store. Once they have ended, those entries are nowhere.
If the lost page is of the table of writers, the entries are still there, but nothing shows that they are this store's.

**What a fix needs.** A writer could check the ledger as it closes, and a server could read new entries every second. We built neither, for each only narrows the window: a page can as well be lost just after the writer has ended.
To close it, every entry needs a second copy on the disk, which would cost each commit another sync.

**Fix.** We gave it [that second copy](../0740-a-spare-of-the-embedded-ledger.md).

**Test.** `test_a_server_mends_the_entries_of_a_process_that_has_ended`, in `tests/embedded/test_spare.py`.
