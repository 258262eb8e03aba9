# Writing FITS went on after its timeout and after Ctrl-C

**How it showed.** In `writing_fits_ignores_timeout_and_ctrl_c`, `Result.write` to a `.fits.gz` ran to its end, many seconds after it should have stopped.

**Cause.** A FITS header must give the number of rows, so all the rows are gathered before any is written. The call was checked only
when a batch was fetched, and so never during the second pass.

**Fix.** The second pass checks the call before each batch too (`write_file_while`). A call that stops leaves no file, as before.

**Test.** `test_writing_fits_stops_after_all_its_rows_have_come`, in `tests/cluster/test_stopping_calls.py`.

**Cost.** None.
