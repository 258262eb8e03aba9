# `serve` never started again after it had met a full disk

**Found by** an independent tester of the embedded store.

**How it showed.** Every later start asked for a key that the user had never made.

**Cause.** The secrets were made in place, and only if their folder did not exist. A failure left half a folder.

**Fix.** They are made under another name, and the folder is then renamed.

**Test.** `test_a_store_is_served_though_its_first_server_met_a_full_disk`, in `tests/embedded/test_disk.py`.

**Cost.** None.
