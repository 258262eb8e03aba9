# Running `sky.ingest` of a file again doubled the catalog

**Found by** an independent tester of the manual's warnings.

**How it showed.** A notebook's cell that was run twice stored every star twice. The command refuses the same rerun.

**Cause.** Python gave every batch without a key a random one.

**Fix.** For files, Python takes the command's way (`keyed_by_rows` in `client/src/once.rs`). That is now a step of its own, because an interrupt must name the key before anything is sent.

A table in memory or a stream still gets a random key, so [that half is open](../../docs/reference/known-issues.md). The check for a rerun compares a batch with all earlier ones on the latest state, and what that would cost a camera's small batches has not been measured.

**Test.** `tests/test_reruns_in_python.py`, whose first test fails on 5727d02d.

**Cost.** Files without a key are read once more.

**Independent check.** 1,321 files were each stored once through six deaths of a gateway. The tester found that the search for a folder's stored files gave up after three seconds of an outage, and took a new band of the same targets for a rerun. Both are mended, with tests. A later tester found three regressions, in [a column of text](keyless_csv_with_a_word_no_longer_joins_its_text.md), [beside slow queries](keyless_visit_waits_for_queries.md) and [in `submit`](submit_of_a_keyless_file_waits_for_the_gateway.md). They are mended too.
