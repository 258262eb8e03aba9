# A served store was unhealthy while another process ingested

**Found by** an independent tester of the embedded store.

**How it showed.** `health --check` failed 20 times of 20 if another process had added a batch since the last check.

**Cause.** The check's own look found that batch's file, which this process had never read.

**Fix.** It reads such files at once, if they come to no more than 256 MiB, and looks again (`assess_shared`, in `cluster/src/gateway/admin/membership.rs`).
To trust them unread would have been simpler, but a refreshed mirror's files turn up in just the same way, and may be damaged.

**Test.** `test_a_served_store_reads_another_processs_new_files_to_say_how_it_is`, in `tests/embedded/test_evidence.py`.

**Cost.** Such a check takes two looks. After a larger load, the store is still unhealthy until its scrub has read the files.
