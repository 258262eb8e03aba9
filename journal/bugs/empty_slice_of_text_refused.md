# A stream with an empty slice of text in it was refused

**Found by** an independent tester of the clients.

**How it showed.** In the script `empty_slice_of_text_refused`, a batch of no rows from the middle of a table failed with "First offset 2 of Utf8 is larger than values length 0".

**Cause.** Arrow for Rust takes the text of an empty array to have no bytes, whatever its offsets say.

**Fix.** Batches with no rows are not handed over (`python/skyweave/_feeder.py` and `_tables.py`).

**Test.** `test_an_empty_slice_of_text_is_no_rows`, in `tests/test_streams.py`, was seen to fail without the fix.

**Cost.** None.

**Independent check.** Tables, streams, keys and endless empty batches held. A column of lists that was made by hand, with an empty slice for its values, was still refused. [Its fix](empty_lists_over_a_slice_refused.md) has replaced this one.
