# TAP compared an upload's times as text

**Found by** an independent tester of the connectors.

**How it showed.** `t < '2024-01-02 12:00:00'` lost that whole morning from an uploaded result, because `T` sorts after a space.

**Cause.** The reader keeps `xtype="timestamp"` only as a label.

**Fix.** TAP converts such columns (`web/src/tap/times.rs`). Always using nanoseconds would have refused the year 9999, and always microseconds would have cut what TAP itself gives out, so the values are looked through first.

**Test.** `tests/web/test_uploaded_times.py`. It fails on 5727d02d.

**Cost.** An upload that has times is decoded twice. `LIKE` on such a column needs a cast to text.
