# `serve` never started again after it had met a full disk

**Found by** an independent tester of the embedded store.

**How it showed.** Every later start asked for a key that the user had never made.

**Cause.** The secrets were made in place, and only if their folder did not exist. A failure left half a folder.

**Fix.** They are made under another name, and the folder is then renamed.

**Test.** `test_a_store_is_served_though_its_first_server_met_a_full_disk`, in `tests/embedded/test_disk.py`.

**Cost.** None.

**Independent check.** An independent tester started `serve` with 13 amounts of free room from 0 to 96 KiB, and killed 30 first starts after 2 to 60 ms. The next start served every time. Two of the kills left a hidden folder of unfinished secrets behind.
