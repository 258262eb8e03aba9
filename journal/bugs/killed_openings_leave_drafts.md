# Killed processes left drafts in a store for good

**Found by** an independent tester of the embedded store.

**How it showed.** After 407 killed ingests beside hard-linked snapshots, the store had three files called `ledger.draft-*`. Each may be as large as the ledger.

**Cause.** A file is replaced by writing a draft and renaming it, and nothing looked for the drafts of dead processes.

**Fix.** Whoever opens the store alone deletes them (`remove_drafts`, in `store/src/hard_links.rs`). Nothing ever relies on a draft, and the file that it was to replace is still there.

**Test.** `test_the_drafts_of_a_killed_process_go_once_nobody_can_be_writing_them`, in `tests/embedded/test_freeing.py`.

**Cost.** A few more listings at such an opening.
