# Two messages blamed the wrong thing for a failing disk

**Found by** [making every call to the system fail in turn](../failing-every-call.md).

**How it showed.** A folder that could not be looked at was "not a directory", with exit code 2. A HATS export that could not read its footers back reported an internal error.

**Cause.** `create_dir_all` says only that the path exists if it cannot look at it. The export took every error of the Parquet library for its own fault.

**Fix.** `create_folder` looks again, and reports what that gives. The export says to check the disk.

**Tests.** `test_a_folder_that_cannot_be_looked_at_is_not_called_something_else`, in `tests/embedded/test_disk.py`, and `a_partition_that_cannot_be_read_back_is_blamed_on_the_disk`, in `formats/src/hats/dataset.rs`.

**Cost.** None.
