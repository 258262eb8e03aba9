# A server's own check of its ledger stopped it for good

**Found by** an independent tester of the operator's tools. It was a regression of [the mending](../0620-mending-into-a-new-file.md).

**How it showed.** The number of a served store's last entry rotted upwards. The server answered until its next check. From then on it could not answer, mend the file or be backed up, and the store never opened again.

**Cause.** The check reads through a new connection, which shared the server's memory of the last entry that it had followed. It put the rotten number there, so the server took its own sound view for a ledger that had been replaced.

**Fix.** The check gets a copy of that memory (`Witness::for_a_check`).

**Test.** `test_a_served_store_mends_the_number_of_its_last_entry`, in `tests/embedded/test_mending.py`.

**Cost.** None.

**Independent check.** The finder's script now passes, and a served ledger with each of its six pages zeroed in turn was mended by the check and went on with every row.
