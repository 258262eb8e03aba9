# TAP compared an upload's times as text

**Found by** an independent tester of the connectors.

**How it showed.** `t < '2024-01-02 12:00:00'` lost that whole morning from an uploaded result, because `T` sorts after a space.

**Cause.** The reader keeps `xtype="timestamp"` only as a label.

**Fix.** A comparison reads such a column as times, wherever it came from (`query/src/times.rs`).

**Test.** `tests/web/test_uploaded_times.py`. It fails on 5727d02d.

**Cost.** The texts are parsed for each comparison. Sorting, `min` and `max` still go by the letters, which is right only if a column spells all its times alike.

**Independent check.** The first fix converted the column as TAP opened the upload. The tester showed that a catalog from the same file was still wrong, and that one odd time refused an upload whose query never used it. The present fix has neither fault, and has not had a check of its own.
