# A column of empty lists was refused if its items were an empty slice of text

**Found by** an independent tester of the clients.

**How it showed.** A column that was made with `ListArray.from_arrays` failed with "First offset 2 of Utf8 is larger than values length 0".

**Cause.** It is that of [the empty batch](empty_slice_of_text_refused.md), whose fix looked only at whole batches.

**Fix.** Every empty array, at any depth, is made anew as it is taken from Python (`python/native/src/batch.rs`). That replaces the earlier fix.

**Test.** `test_the_items_of_empty_lists_may_be_such_a_slice`, in `tests/test_streams.py`, was seen to fail without the fix.

**Cost.** None.

**Independent check.** Eleven column types, most of them with empty items, were sent with empty slices between their batches, as tables and as streams. All rows arrived, except that a list of fixed length 0 was refused as a type that cannot be stored. That refusal remains, as a stated limit.
We tried storing such a column as lists of any length. The segment that Arrow's cast led to could not be decoded, and a column that can hold no value is not worth a conversion of our own.
