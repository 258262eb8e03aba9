# A stream that filled the same arrays again was stored with the wrong rows

**Found by** an independent tester of the clients.

**How it showed.** A generator yielded 50 batches out of the same NumPy arrays. The receipt said 50,000 rows, and the catalog had the last 1,000 fifty times.

**Cause.** A batch crosses from Python without a copy, and the feeder asked for the next one while earlier ones were still queued. `submit` and `match` did copy, but only as a batch left the queue.

**Fix.** The feed copies each batch before it returns to the stream (`python/native/src/table.rs`). So only a table in memory is ever lent, and the later copy of a stream is gone. A library that reads ahead by itself, such as pyarrow's `Scanner.from_batches`, changes the rows before we see them, and nothing here can help that.

**Test.** `test_a_stream_may_fill_the_same_arrays_for_each_batch`, in `tests/test_later_edits.py`. It fails on 5727d02d.

**Cost.** One copy in memory of each batch of a stream, with the columns that a match does not use. It was not timed. Tables and files are as before.

**Independent check.** Sliced streams of 15 types of column held, and so did refilled arrays and dictionaries.
