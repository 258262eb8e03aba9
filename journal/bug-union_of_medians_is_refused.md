# A union of many medians is refused for want of memory

**This is open.** **Found by** an independent tester of the fixes to SQL.

**How it shows.** A `UNION ALL` of many sides that each have a median, or two `count(DISTINCT)`, and no `GROUP BY` can be refused for want of memory, though each side is answered alone.

**Cause.** `holds_rows` in `crates/sql/src/exact/screen.rs` counts an aggregate only if it has groups, so these sides run at once and not in turn.

**Test.** [`union_of_medians_is_refused.py`](../tests/known_issues/union_of_medians_is_refused.py), which is expected to fail.
