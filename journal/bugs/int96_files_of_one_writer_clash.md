# Parquet files with INT96 times clashed as batches of one catalog

**Found by** an independent tester of [the fix that caused it](times_are_changed_on_their_way.md).

**How it showed.** A file whose times were whole microseconds was refused by a catalog that began with nanoseconds from the same writer, and the other way round. Commit `5727d02d` took both, but dropped the nanoseconds.

**Cause.** The unit is chosen from a table's values, and no catalog took times in another unit than its own.

**Fix.** Microseconds widen to nanoseconds as integers do to doubles: only if no value is too large (`batch/src/widen.rs`). A catalog in nanoseconds takes such a batch as it is, and one in microseconds needs `evolve`.
Always reading nanoseconds was the other choice, but it would have clashed with every catalog that the release began.

**Tests.** `test_files_of_impala_join_one_catalog_with_or_without_nanoseconds` and `test_a_far_time_never_becomes_one_in_nanoseconds`, in [`test_stated_values.py`](../../tests/files/test_stated_values.py).

**Cost.** Each batch's microseconds are looked over once. An earlier release did not do that, so its columns never widen, and refuse a file that really has nanoseconds.
