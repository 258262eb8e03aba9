# A CSV whose lines end in CR alone was taken for a table of no rows

**Found by** an independent tester of the clients.

**How it showed.** A short list of targets, saved as Excel's "CSV (Macintosh)", was read as one long header. An ingest was acknowledged with no rows, and a match, an xMatch and a TAP query found no pairs.

**Cause.** An upload was not checked for such line ends at all, and a file only if it had no quote in it.

**Fix.** Both readers use one check, which refuses the text and says how to end its lines (`check_line_ends`, in `formats/src/csv/records.rs`).

**Test.** `lines_that_end_in_cr_alone_are_not_taken_for_one_header`, in `formats/src/csv/memory.rs`, and a case of `malformed_text_is_refused_with_its_line`, were seen to fail without the fix.

**Cost.** None.

**Independent check.** Fourteen files with CR, CRLF, mixed ends, quotes and comments were ingested. All that had lines ending in CR alone were refused, and the sound ones were read rightly. Uploads were not tried.
