# Writing FITS went on after its timeout and after Ctrl-C

**Found by** the independent search of commit 5aa71dc.

**How it showed.** In `writing_fits_ignores_timeout_and_ctrl_c`, `Result.write` to a `.fits.gz` ran to its end, many seconds after it should have stopped.

**Cause.** A FITS header must give the number of rows, so all the rows are gathered before any is written. The call was checked only
when a batch was fetched, and so never during the second pass.

**Fix.** The second pass checks the call before each batch too (`write_file_while`). A call that stops leaves no file, as before.

**Test.** `test_writing_fits_stops_after_all_its_rows_have_come`, in `tests/cluster/test_stopping_calls.py`.

**Cost.** None.

**Independent check.** The script passes, but a batch is no bound on the work. FITS pads every string to the longest, so 60,000 rows, of which one had a note of 200 kB,
were one small batch and 12 GB of output. With a timeout of one second, that was written to its end in five. The call is now checked after each mebibyte of rows.
The test is `writing_fits_can_be_stopped_inside_a_batch_whose_strings_are_padded`, in `crates/formats/tests/tables/writing.rs`.

**Independent check.** The check after each mebibyte was only read in a second one. Its test waits for bytes in the file, and not for a time.

The first test was later seen to fail on `5aa71dc`, and the second with its check taken out.
