# The manual's remedy for a lost key file left back-ups refused

**Found by** an independent tester of the operator's tools.

**How it showed.** After the catalog was exported, dropped and loaded again, `backup` and `health --check` still failed, and nothing said why.

**Cause.** The versions before the drop still need the lost file. The recipe lacked the step that gives them up.

**Fix.** The recipe has that step, and the back-up's error gives the very command. To pass without it was rejected: `health` would hide that versions which it still offers cannot be read,
and a back-up would silently lack them, even if the file's nodes were only down. So the script passes only with `skyweave expire` added, as its own text allows.

**Test.** `test_a_back_up_says_how_to_get_past_the_lost_files_of_a_dropped_catalog`, in `tests/backup/test_files.py`.

**Cost.** None.
