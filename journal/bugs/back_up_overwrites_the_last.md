# A back-up after `expire` destroyed the one before it

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `back_up_overwrites_the_last`, a store is backed up, its old versions are expired, and it is backed up again.
A catalog that only the old versions had could then no longer be restored.

**Cause.** A manifest was named for its version alone. Expiring makes no version, so the second manifest replaced the first.

**Fix.** A manifest is never replaced, even a damaged one. The first of a version has the plain name, which is made only if it is free.
A later one that differs has its checksum in its name. A restore takes the whole one that reaches furthest back.

**Tests.** In `tests/backup/test_files.py`: `test_a_back_up_after_expiry_leaves_the_older_versions_in_the_place`,
`test_a_later_back_up_of_a_version_stands_in_for_one_that_cannot_be_mended` and `test_a_damaged_manifest_is_kept_and_the_next_back_up_stands_in_for_it`.

**Cost.** If a version has several manifests, a restore reads the files twice: once to choose, and once to restore. The format is the same.
An older build sees only the first manifest of each version. An object store that refuses conditional writes now needs `AWS_CONDITIONAL_PUT=disabled`.

**Independent check.** The script passes. The first and the last of the tests fail on commit 5aa71dc. The second passes there, for it only guards against a fix that would always take the oldest manifest. `test_clusters.py` now empties its place before each back-up. That keeps it as strict, since it must restore merged segments, and could otherwise be given an earlier manifest.
