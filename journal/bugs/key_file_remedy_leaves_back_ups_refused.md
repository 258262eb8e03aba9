# The manual's remedy for a lost key file left back-ups refused

**Found by** an independent tester of the operator's tools.

**How it showed.** After the catalog was exported, dropped and loaded again, `backup` and `health --check` still failed, and nothing said why.

**Cause.** The versions before the drop still need the lost file. The recipe lacked the step that gives them up.

**Fix.** The recipe has that step, and the back-up's error gives the very command. To pass without it was rejected: `health` would hide that versions which it still offers cannot be read,
and a back-up would silently lack them, even if the file's nodes were only down. So the script passes only with `skyweave expire` added, as its own text allows.

**A second look.** It seemed that a dropped catalog's key file might cost no row, and so could be given up without a word. But every query at an old version reads each catalog's totals from such files, for that version's digest.
With the file deleted, a search of *another* catalog at version 5 was `Unavailable`. So `health` is right to fail until those versions expire, and a back-up without the file would restore versions that cannot be read.
A copy of the tester's script passes with one more step, which is the `skyweave expire` that the back-up's error gives.

**Test.** `test_a_back_up_says_how_to_get_past_the_lost_files_of_a_dropped_catalog`, in `tests/backup/test_files.py`.

**Cost.** None.

**Independent check.** A tester ran the very expire command that the back-up's error gives, after which the back-up and health passed and a restore had all 2,370 rows. The first script fails only for lack of that step, which it allows, though the step gives up every catalog's older versions.
