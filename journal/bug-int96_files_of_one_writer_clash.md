# Parquet files with INT96 times can clash as batches of one catalog

**This is open.** It has not been fixed yet.

**Found by** an independent tester of [the fix that caused it](bug-times_are_changed_on_their_way.md).

**How it shows.** A file whose times are whole microseconds is refused by a catalog that began with nanoseconds from the same writer. Commit `5727d02d` took both, but dropped the nanoseconds. The same clash within a folder has been fixed.

**Cause.** `formats/src/parquet/open.rs` chooses the unit from the values of the table that it reads, and does not know the catalog's.

**Test.** [`int96_files_of_one_writer_clash.py`](../tests/known_issues/int96_files_of_one_writer_clash.py), which is expected to fail.
