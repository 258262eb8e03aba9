# astropy took a TAP answer that had failed for the whole table

**Found by** an independent tester of the clients.

**How it showed.** In the script `astropy_reads_a_failed_tap_answer_as_whole`, `Table.read` of a `/tap/sync` address gave half of the rows after a late row had failed, without a word.

**Cause.** The standard reports such a failure after the table, and astropy does not look there. The answer was broken off only for three other clients that do not look.

**Fix.** It is broken off for astropy too (`HEEDLESS_CLIENTS`, in `web/src/tap/mod.rs`). Clients that are not known still get what the standard asks for, so a program that fetches the document itself must look at its `QUERY_STATUS`.

**Test.** The case `astropy tap` of `test_a_failure_in_mid_stream_is_not_taken_for_a_whole_table`, in `tests/web/test_streaming.py`, was seen to fail without the fix.

**Cost.** None.

**Independent check.** It held for five failing rows and a cancel, where the build before gave short tables.
