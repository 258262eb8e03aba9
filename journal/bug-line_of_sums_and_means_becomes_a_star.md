# A line of both sums and means is read as a row

**This is open.** **Found by** an independent tester of the fixes to files.

**How it shows.** A text table's last line `Total` is read as a row if most of its numbers are means and not sums. Delete it.

**Cause.** Under that label, `formats/src/csv/totals.rs` looks only for sums. Counting means too was tried, and refused a small sound table.

**Test.** One in [`tests/files/test_remarks.py`](../tests/files/test_remarks.py), which is expected to fail.
