# A union of many medians was refused for want of memory

**Found by** an independent tester of the fixes to SQL.

**How it showed.** A `UNION ALL` of many sides that each have a median, or two `count(DISTINCT)`, and no `GROUP BY` was refused for want of memory, though each side was answered alone.

**Cause.** `holds_rows` in `crates/sql/src/exact/screen.rs` counted an aggregate only if it had groups, so these sides ran at once and not in turn.

**Fix.** An aggregate also counts if its state is a list. That covers medians, percentiles, `array_agg` and every `DISTINCT`, without naming any.

**Test.** Two more cases of `test_the_sides_of_a_union_need_not_fit_in_memory_together` in `tests/sharing/test_spilling.py`, which failed first.

**Cost.** Such sides run one after another, even if they would have fitted together.

**Independent check.** A union of 20 sides with a median and a distinct count over 200,000 rows gave its 20 rows, but the tester set no limit on memory, so the earlier builds did too.
