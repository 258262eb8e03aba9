# A back-up lacked a catalog that was dropped and expired while it ran

**Found by** an independent tester of the operator's tools.

**How it showed.** It exited with 0, at the version after the drop. The catalog had key files.

**Cause.** Expiry retired a catalog's segments but not its key files, so the back-up's lease did not keep those. The attempt failed, and [the next took a later version](back_up_moves_to_a_later_version_after_a_restart.md).

**Fix.** Key files are retired with the segments. Entries of earlier formats do what they did, since the release of a node depends on what is retired.

**Test.** `the_key_files_of_an_expired_catalog_are_kept_for_a_back_up_that_is_under_way`, in `cluster/tests/mishaps/keys.rs`.

**Cost.** None.
