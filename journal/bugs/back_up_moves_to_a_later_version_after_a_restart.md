# A back-up began again silently, without what had expired meanwhile

**Found by** an independent tester of the operator's tools.

**How it showed.** A catalog was dropped and expired during a back-up, and the gateway restarted. The back-up exited with 0, and lacked that catalog.

**Cause.** Each attempt took the latest version, and none knew what the first had seen.

**Fix.** A later attempt goes on only if no version has expired since the first. Otherwise the back-up fails, and says so.

**Test.** `test_a_back_up_that_must_begin_again_fails_if_versions_have_expired_meanwhile`, in `tests/backup/test_clusters.py`.

**Cost.** An interrupted back-up also fails if `--keep-versions` has expired a version meanwhile. Run again, it goes on where it stopped.
